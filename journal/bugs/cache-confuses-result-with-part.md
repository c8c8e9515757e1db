# A notary could take a result's file for an equal part that was deleted

- **Found by** an independent check of chained jobs, from reading.
- **How it showed:** It did not. We had a pipeline copy its input, read the dataset again, deleted that, and read the result. The old code passed, because a notary empties a job's caches just before it deletes the parts.
  Only a part that is opened between those two steps would be left in the cache.
- **Cause:** The cache of opened pieces was keyed by job and hash, and a cached piece stands for one file.
- **Fix:** The key has the kind too.
- **Test:** `a_results_file_can_be_read_once_an_equal_part_is_deleted` is that attempt. It does not force the race, and so passes without the fix.
- **Cost:** None.
