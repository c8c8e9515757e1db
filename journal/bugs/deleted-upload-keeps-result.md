# Deleting an upload that a restore had reopened freed no result

**This bug is open.**

- **Found by** an independent check of the fix for [lone-coordinator-restore-erases-result](lone-coordinator-restore-erases-result.md).
- **How it showed:** Its result stayed on every notary, and no command could free it.
- **Cause:** A result that was once finalized is erased only if its job is deleted, and an upload that its user deletes counts as abandoned, like one that expires.
- **Fix:** None yet. Record that the user asked for it.
- **Test:** [deleted-upload-keeps-result](../../tests/known-bugs/deleted-upload-keeps-result), which is expected to fail.
