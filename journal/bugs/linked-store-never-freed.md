# A linked store that moved to a bucket stayed on its disk

- **Found by** an independent check of moving the store.
- **How it showed:** Only the link was deleted, so deleted jobs stayed on that disk. With a mount point, backups were refused until it was emptied by hand.
- **Cause:** The folder was renamed, and then removed.
- **Fix:** A notary's own `store` is emptied in place, of its jobs and nothing else, and the runbook no longer moves it to `incoming`. What a link in `incoming` leads to is kept, and the log says so: it may be the operator's backup.
- **Test:** `a_linked_store_that_moves_to_a_bucket_is_emptied_and_nothing_else_on_its_disk`.
- **Cost:** None.
