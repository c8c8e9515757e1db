# In a split, draining notaries outvoted those that stay

- **Found by** an independent check of the fixes to the store.
- **How it showed.** Three notaries that stay could not reach four that were draining. The three withdrew, and no job could be done.
- **Cause.** The fix for [three-notaries-split-the-store](three-notaries-split-the-store.md) counted every notary, also those that take no new objects.
- **Fix.** Draining notaries count for neither side.
- **Test.** `of_split_notaries_those_that_stay_go_on_however_many_are_draining`
- **Cost.** None.
