# A complete backup lacked a source that `job add` had confirmed

- **Found by** an independent check of [the counting of backups](../complete-backups.md), before its release.
- **How it showed:** Two notaries were restored from an older backup, and saved before they had caught up. After a whole restore, the open upload could not be closed.
- **Cause:** An upload was taken to need nothing, since its sender can send it again. But the sender of a finished source has gone.
- **Fix:** A backup needs the parts of every finished source, as it needs a kept input's. Parts of an unfinished source were never confirmed, and are still not counted.
- **Test:** `a_backup_that_lacks_a_finished_source_of_an_open_upload_can_only_be_abandoned`.
- **Cost:** An upload that has lost a source must be deleted before a backup can be complete.
