# A store was deleted as "taken in" although part of a pack could not be read

- **Found by** an independent check of the store, by reading.
- **How it showed:** In a test. Every read of a pack failed, and the store was called whole, so its notary would have deleted it.
- **Cause:** Only objects that were listed could count as damaged, and a pack lists only what it has read.
- **Fix:** A pack of which a read has failed counts as damage, so the folder is kept. Bytes that are read and are no record do not: every crash can leave those.
- **Test:** `a_store_whose_pack_cannot_be_read_is_not_called_whole`.
- **Cost:** None.
