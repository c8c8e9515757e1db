# A restore discarded a job's files if its folder was a mount point

- **Found by** an independent check.
- **How it showed:** The store was a disk of its own, and one job's folder another. `restore` said "restored", and that job had no files.
- **Cause:** A mount point cannot be renamed, so it was passed over, and so was the unpacked folder of its name.
- **Fix:** The restore fails before it replaces anything, and names the folder.
- **Test:** `a_restore_replaces_nothing_while_a_jobs_folder_is_a_mount_point`.
- **Cost:** Such a disk must be unmounted for the restore.
