# Restoring plain copies of running hosts loses a job whose whole input has survived (open)

- **Found by:** an independent check of 0.9.0's known issues.
- **How it showed:** Five hosts were copied in turn, and a job was finalized in between. On those copies it was finalized and lost, with every part of its input on the disks.
- **Cause:** The newest ledger has [forgotten the list of the input's parts](input-deleted-beside-partial-result.md).
- **Fix:** none has been tried yet. This is the proposal. Store that list beside the parts, delete it last, and offer such an input as a dataset.
- **Test:** `plain_copies_lose_job`, which is expected to fail.
