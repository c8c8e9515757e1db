# A complete backup has no ledger

- **Found by:** an independent check of 0.9.0's tools for operators.
- **How it showed:** each host was saved with `backup-host --notary FILE` alone. `end-backup` said "complete", and `restore` took the files. The grid never started, and every job was lost with the disks.
- **Cause:** only a notary tells the grid that its host is saved, and nothing asks whether any file has a ledger.
- **Fix:** `backup-host` refuses `--notary` alone if a `coordinator.toml` lies beside that file, as on every installed host.
- **Test:** `no_backup_is_complete_whose_hosts_were_saved_without_their_ledgers`.
- **What is left:** the grid still does not see the ledgers in the files. If every coordinator is on a machine of its own, and none of those is saved, the backup is called complete. That is from reading.
