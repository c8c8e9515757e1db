# A backup counted a file that its operator was told to delete

- **Found by** an independent check of [the counting of backups](../complete-backups.md), before its release.
- **How it showed:** A coordinator died during a host's second save. `backup-host` said "the file does not count: delete it". `end-backup` then said "complete", on the strength of that file.
- **Cause:** The coordinators were told in turn, and those before the dead one counted the new file.
- **Fix:** Before the file is finished, every coordinator must stop counting the host's earlier one. If that fails, there is no new file, and none counts it. After that the save succeeds if any coordinator hears of the file, since the others only count too little.
  Having `end-backup` compare all the coordinators' records was weighed. It would need them all to be up, with their disks.
- **Test:** `a_save_that_one_coordinator_does_not_record_leaves_no_file_and_counts_at_none`.
- **Cost:** A second save that fails at its end can take the first out of the count. If the grid stops answering in the very last step, the file may count although the command fails, and the message says to keep it.
