# A host with a new disk briefly served a withdrawn result after a whole restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** A stranger who polled that host got the receipt of an unpublished result, and then 404. In our own run of its script, a revoked token read a job there too.
- **Cause:** That host has no list, so it does not wait until the others have logged theirs.
- **Fix:** **Open.** It would have to ask its peers before it answers.
- **Test:** [`new-disk-serves-before-recall`](../../tests/known-bugs/new-disk-serves-before-recall), which is expected to fail.
- **Cost:** None yet.
