# Deleting an upload that a restore had reopened freed no result

- **Found by** an independent check of the fix for [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** Its result stayed on every notary, and no command could free it.
- **Cause:** A result that was once finalized is erased only if its job is deleted, and an upload that its user deleted counted as abandoned, like one that expires.
- **Fix:** The ledger records that the user asked for it.
- **Test:** `an_upload_that_its_user_gives_up_counts_as_deleted_and_one_that_expires_does_not`, and [deleted-upload-keeps-result](../../tests/known-bugs/deleted-upload-keeps-result), which must now pass.
- **Cost:** None.
