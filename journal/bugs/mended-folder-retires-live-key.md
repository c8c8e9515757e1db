# After a lost folder was mended, `finish-rotation` retired the key in use

- **Found by** an independent check of the fixes.
- **How it showed:** The copy was from the middle of a rotation. Every node was ready, but no job could be submitted and no result fetched.
- **Cause:** The copy's `next_grid_key` had become `grid_key`, and was trusted.
- **Fix:** A next key counts only if the chain of key changes announces it and it is not in use yet. A new rotation replaces an announced key whose secret is lost. Settings whose key is retired are refused.
- **Test:** `a_mended_folder_retires_no_key_that_is_in_use_and_can_rotate_again`.
- **Cost:** None.
