# The runbook's backups, all restored, lost a result from before the newest of them

- **Found by** an independent check of the operator's tools.
- **How it showed:** A job was submitted and finalized between the fourth host's backup and the fifth's. After the restore it was listed as finalized, and its files were lost.
- **Cause:** As in [rolling-backup-loses-job](rolling-backup-loses-job.md).
- **Fix:** The same. A backup restores the grid as it was when the backup began, so such a job is forgotten as a whole, like any later one.
- **Test:** `a_backup_of_five_busy_hosts_restores_every_job_from_before_it`.
- **Cost:** None beyond that one's.
