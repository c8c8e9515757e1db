# A coordinator exited on a full disk before it let go of its ballast

- **Found by** `lab torture --scenarios --seed 9601`, in [the fifth release's checks](../runs/fifth-release.md#later-checks). An independent record of clients' requests showed it again on 0.5.0, as `full-disk-stops-coordinator`, with one quick copy of a file.
- **How it showed:** Another program filled the disk, and the coordinator exited with "No space left on device". Its log lacked the warning that it had let go of [its ballast](full-disk-stops-ledger.md).
- **Cause:** The ballast was let go by a task that looked at the disk every 500 ms, and any failed write of the log or of a snapshot stopped Raft. A write that needed a new block between two looks lost the race.
  That was rare, since redb mostly writes over pages that it has. The earlier test left 2 MB free, and waited for the ballast before it wrote.
- **Fix:** The ballast belongs to the log's storage, and the write that finds the disk full lets go of it and tries again. With no ballast left it waits, which Raft takes for a hung disk.
  That happens underneath redb (`raft/src/storage/log_file.rs`), which takes no write after a failed one. A snapshot that does not fit is deleted and tried again.
- **Test:** `a_full_disk_delays_the_ledger_and_stops_no_coordinator`
- **Cost:** None. A coordinator still exits, and is restarted by its service, if it is started on a disk that has no room for its first write, or if the file system reports the lack of room only at a sync, which is not safe to repeat.
