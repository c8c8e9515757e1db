# A leader whose disk hung grew its log without bound

- **Found by** reading the journal.
- **How it showed:** It went on leading, and kept every entry in memory until it was restarted.
- **Cause:** Its followers are a majority without it, and nothing bounded what waits for its own disk.
- **Fix:** A member stops, as for a disk that fails, once 256 MiB have been appended while its disk hangs.
- **Test:** `a_leader_whose_disk_hangs_stops_before_its_log_fills_its_memory`
- **Cost:** An election.
