# A command that was held up across a whole restore undid later ones

**Part of this bug is open.**

- **Found by** an independent check of the promises under faults.
- **How it showed:** A `retention set 1s --delete-older` that a proxy had held took effect after two confirmed corrections.
- **Cause:** A restore takes the count of edits back, and a request with a higher count passed for one that had seen everything.
- **Fix:** Such a request counts as having seen nothing. That holds only until the count has caught up again: the ledger should move it far ahead when it notices a restore.
- **Test:** `a_request_from_before_a_restore_that_has_seen_more_edits_than_there_are_undoes_none`. What is left has none.
- **Cost:** None.
