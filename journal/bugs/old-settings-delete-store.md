# A notary with old settings moved the live store into a bucket that the grid had left

- **Found by** an independent check of the fix for [backup-from-before-a-move](backup-from-before-a-move.md).
- **How it showed:** It started once with an old `/etc/assay`, copied its store to the old bucket and deleted it. With its new settings, results were lost.
- **Cause:** That fix took any store on disk for one from before the move.
- **Fix:** A store on disk notes how often the grid's store had moved when it was last used. Settings that know of fewer moves leave it alone.
- **Test:** `a_disks_store_goes_to_a_bucket_only_if_the_settings_are_newer_than_its_last_use`
- **Cost:** None.
