# A restore took back other people's files on a store's disk

- **Found by** an independent check of the operator's tools in 0.6.0.
- **How it showed:** A notary's `store` was a link to a disk with other folders. After a restore those were as on the day of the backup, and their present contents lay in the folder that `restore` says to delete.
- **Cause:** `backup-host` saved all that lay under `store`, and `restore` replaced whatever the backup had.
- **Fix:** One test says what is a store's own: its jobs' folders and three files. Nothing else is saved, unpacked or replaced, also from an older backup.
- **Test:** `other_files_on_a_stores_disk_are_neither_saved_nor_restored`.
- **Cost:** None. A node's own folder is still taken to be wholly its own.
