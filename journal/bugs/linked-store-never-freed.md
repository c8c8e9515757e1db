# A linked store that moves to a bucket stays on its disk

**This bug is open.**

- **Found by** an independent check of moving the store.
- **How it showed:** Only the link was deleted, so deleted jobs stayed on that disk. With a mount point, backups are refused until it is emptied by hand.
- **Cause:** The folder is renamed, and then removed.
- **Fix:** None yet. Empty it in place.
- **Test:** None yet.
