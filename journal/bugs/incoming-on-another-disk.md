# A notary exited at each start if `incoming` was another disk

- **Found by** an independent check of backups and restores.
- **How it showed:** It copied everything, and then said "Invalid cross-device link".
- **Cause:** It renamed each finished store to a place outside `incoming`.
- **Fix:** It renames within the same folder, passes over `lost+found`, and only logs a failure to delete.
- **Test:** `a_store_is_taken_in_from_another_disk`.
- **Cost:** None.
