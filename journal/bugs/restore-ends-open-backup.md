# Restoring one host from the backup that was still open ended that backup

- **Found by** an independent check of the operator's tools, by reading.
- **How it showed:** `backup-host` on the next host said that no backup was under way.
- **Cause:** A restored coordinator ended its own backup, as it must after the whole grid is restored.
- **Fix:** It does so only if the ledger lacks a coordinator's report of its copy, as every restored ledger does. That deleting frees no space until the backup ends is what makes [the backup consistent](rolling-backup-loses-job.md), and the status says so.
- **Test:** `a_backup_goes_on_when_one_host_is_restored_from_it`.
- **Cost:** None.
