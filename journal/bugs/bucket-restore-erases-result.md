# With the store in a bucket, a restore destroyed the jobs that had ended since the backup

- **Found by** an independent check of the operator's tools.
- **How it showed:** Such a job came back as running, with its input deleted. It failed, and its result was then erased too.
- **Cause:** The runbook's backup did not mention the bucket, so a restore took only the ledger back.
- **Fix:** The bucket is part of a backup. Nothing is deleted from it during one, `backup-host` is refused until the operator confirms that it has been copied, and the restore copies it back. The tools do not copy it, and cannot check that it was.
- **Test:** `nothing_is_deleted_during_a_backup`, `a_backup_of_a_store_in_a_bucket_asks_for_its_copy`.
- **Cost:** A copy of the bucket for each backup.
