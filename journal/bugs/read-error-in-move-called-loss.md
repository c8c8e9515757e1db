# A read error during a store's move passed for a loss

- **Found by** an independent reading of the code.
- **How it showed:** In tests of the store, not on a grid. A pack could not be read while its store was copied into a bucket, and what it held was then called missing. That fails a running job, although the folder is kept and may be sound.
- **Cause:** A failed read was counted with the copies that have wrong bytes, and the notary told the others that it had nothing left to copy. A move to disks, and a retired host's backup, had the same mistake.
- **Fix:** After a failed read the copying counts as unfinished. No notary calls anything lost until that one has been restarted with the folder readable, or moved away. Its log says so.
- **Test:** `nothing_is_missing_from_a_bucket_after_a_read_error_in_the_store_that_moved_into_it`; `what_could_not_be_read_from_a_store_that_is_taken_in_is_not_called_lost`.
- **Cost:** A sector that stays bad delays the report of any real loss until the operator acts.
