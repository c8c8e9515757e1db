# A backup was called complete, and lacked a result, if full notaries were restored during it

- **Found by** an independent check of our last fixes, on a lead from reading. Release 0.7.0 has it too.
- **How it showed:** Three of six hosts were saved. The other three, whose disks were full, each got `restore --this-host` of an earlier file, and were saved in turn. The grid lost nothing. A whole restore from that backup said "DATA IS LOST".
- **Cause:** Any full disk counted as caught up, since others stand in for it. But those had been saved before they stood in.
- **Fix:** One rule for both marks, [that for a new disk](small-new-disk-blocks-backups.md): a full disk goes without its share only if its notary has run on it since before the backup began.
  Having `assay restore` mark the disk as new would miss a snapshot that is put back.
- **Test:** `a_full_disk_counts_as_refilled_only_if_it_is_older_than_the_backup_and_nothing_is_lost`; [`full-hosts-restored-in-one-backup`](../../tests/known-bugs/full-hosts-restored-in-one-backup), by hand.
  `small-disk-backup.sh` had waited for `CATCHING-UP` to go, which was this bug. It now waits for `backup-host` to refuse, and demands both marks.
- **Cost:** If a notary that is too full for its share restarts during a backup, before it is saved, that backup must be abandoned. The refusal says so. No independent check has attacked this fix.
- **Since then:** [A count of what was really saved](../complete-backups.md) has replaced this fix, and its test.
