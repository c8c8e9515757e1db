# A backup of disks saved a damaged file, and was called complete

- **Found by** an independent check of the operator's tools.
- **How it showed:** On a grid of one host, a bit of a result had flipped. The next backup was "complete", so an operator would have discarded the last good one.
- **Cause:** Files were copied without a look at their names, or at the ledger.
- **Fix:** After copying, `backup-host` reads each object of its share that the ledger needs, from its own disk or else from another notary, and fails if there is no good copy.
  Hashing files as they are copied would be cheaper. But it misses a file that has vanished, and would refuse a backup for damaged garbage, or for a copy that another host's file has whole.
- **Test:** `a_backup_of_disks_fails_once_the_last_copy_of_a_file_has_rotted`.
- **Cost:** The share is read twice. While a job has lost data, no backup can be made until its files are restored or it is deleted.
- **Since then:** [A count of what was really saved](../complete-backups.md) has replaced this fix, and its test.
