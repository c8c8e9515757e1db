# `reconfigure` suggested a move of the store that cannot work

- **Found by** an independent check of the operator's tools.
- **How it showed:** A store was copied whole from a disk to a bucket, as the message allowed. Its results were then called lost.
- **Cause:** On a disk small objects lie in packs, and a bucket has none.
- **Fix:** The message offers only a move from one bucket to another, and says that no other works. There is still no way to move a store between disks and a bucket.
- **Test:** None, since only a message has changed.
- **Cost:** None.
