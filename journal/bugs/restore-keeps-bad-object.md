# A restore kept a bucket's damaged object, and deleted the good copy

- **Found by** an independent check of backups and restores.
- **How it showed:** The result was still lost after the restore.
- **Cause:** A notary skipped each object of `incoming` that the bucket had, without reading it.
- **Fix:** It reads the bucket's copy through, and overwrites a bad one.
- **Test:** `a_store_that_is_taken_in_mends_a_damaged_object`.
- **Cost:** A restore downloads what the bucket still has.
