# Restoring five hosts lost a job that was finalized between their backups

- **Found by** an independent check of the store.
- **How it showed:** The restored ledger called the job finalized. A tenth of its files were in no backup, and the notaries deleted its input as they started.
- **Cause:** The ledger came from the newest backup, and most of the store from older ones.
- **Fix:** The ledger is now the oldest part of a backup (`ledger/backup`). `cluster begin-backup` has every coordinator set a copy aside, and stops all deletion. `backup-host` saves that copy with the live store, follows symbolic links, and is refused unless the same backup is under way before and after. `cluster end-backup` is refused until every host is saved. A restored coordinator ends the backup that it came from.
- **Test:** `a_backup_of_five_busy_hosts_restores_every_job_from_before_it`, `a_backup_of_one_busy_host_restores_every_job_from_before_it`, `nothing_is_deleted_during_a_backup`.
  [Its script](../../tests/known-bugs/rolling-backup-loses-job) has another trigger than at first: it backs up as the runbook now says. Plain copies, one host at a time, still lose the job.
- **Cost:** No disk space is freed during a backup. Each coordinator's log pauses while it is copied, and every coordinator must be up. One more question to a coordinator for each job that is collected. Format 3. In return no host is stopped.
