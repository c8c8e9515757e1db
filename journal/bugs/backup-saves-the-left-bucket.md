# A host that had missed a move backed up the old bucket

- **Found by** an independent check of backups and restores.
- **How it showed:** The backup was called complete, and had no result from after the move.
- **Cause:** `backup-host` trusted the host's settings.
- **Fix:** It asks the coordinators how often the store has moved, and refuses if the settings know of fewer moves.
- **Test:** `a_store_that_the_grid_has_left_is_not_saved`.
- **Cost:** None.
