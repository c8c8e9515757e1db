# A held-up command ended the pause of retention after a restore

- **Found by** an independent check of the fix of [late-request-across-restore](late-request-across-restore.md), which had left it.
- **How it showed:** A `retention set 1s --delete-older` was held up, `retention off` was confirmed, and the grid was restored from an earlier backup. The held command then arrived, and every result was deleted.
- **Cause:** Its mark was one that the backup had too, and the restore had lost the correction that overtook it.
- **Fix:** A restore that is noticed makes every earlier mark foreign, and no order is decided before the leader has recorded that. [Every cold start](../cold-starts.md) now does that, so the restore need not be noticed.
- **Test:** `a_command_from_before_a_restore_is_refused_although_the_backup_has_all_that_it_had_seen`.
- **Cost:** A command that is under way during a forced recovery that gives up disks must be given again.
