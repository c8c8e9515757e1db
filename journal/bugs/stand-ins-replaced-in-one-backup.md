# A complete backup lacked a result, if the stand-ins of full notaries got new disks during it

- **Found by** an independent check of 0.8.0.
- **How it showed:** Three of six notaries were full, and were saved. The other three got new disks in turn, and were saved. `end-backup` said "complete", and a whole restore said "DATA IS LOST".
- **Cause:** A full owner was saved without its share, since a stand-in's file would have it. But a new disk fetches only what it owns.
- **Fix:** [`end-backup` counts what was really saved](../complete-backups.md).
- **Test:** `a_backup_is_complete_only_once_the_latest_files_have_all_that_its_ledger_needs`; `a_backup_of_disks_lacks_a_job_once_the_last_copy_of_a_file_or_of_a_packed_part_has_rotted`.
- **Cost:** Every coordinator must answer each `backup-host`.
