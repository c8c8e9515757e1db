# A client of 0.8.0 called a backup complete that lacked a result

- **Found by** an independent check of [the counting of backups](../complete-backups.md), before its release.
- **How it showed:** The hosts' files lacked a result. The client of 0.8.0 said "is complete", and `POST /v1/backup/end` succeeded.
- **Cause:** Only the new client asked for the count, and the hosts' own guards had been deleted.
- **Fix:** Once no host is due, the coordinator counts before it ends the backup, and the client's own check is gone. `?abandon=true` gives a backup up. So does a plain request while a host is due, which no client ever called complete.
- **Test:** `a_backup_is_complete_only_once_the_latest_files_have_all_that_its_ledger_needs`.
- **Cost:** A client of 0.8.0 cannot abandon a backup whose hosts have all been saved. It can begin another, and abandon that.
