# A fetch that failed while it moved its files could not be repeated

- **Found by** an independent check of the fix for [killed-fetch-blocks-folder](killed-fetch-blocks-folder.md).
- **How it showed:** After a rename had failed for want of room, every fetch refused the folder.
- **Cause:** The failed fetch deleted its hidden folder, with the files that had not been moved.
- **Fix:** It keeps that once a file is in place.
- **Test:** `a_move_that_fails_halfway_leaves_the_other_files_for_the_next_fetch`
- **Cost:** None.
