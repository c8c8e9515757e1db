# A read error that passed made a notary delete a good pack

- **Found by** an independent check with failing reads.
- **How it showed:** The first scan of a pack got `EIO`, and the next worked. Garbage collection then removed the file, which had the only copy of a dataset.
- **Cause:** The second scan kept only the names that the first had seen, and forgot that a read had failed. So an empty index was trusted.
- **Fix:** A later scan replaces the index. It leaves out only what is known to be garbage or unsynced.
- **Test:** `what_one_scan_could_not_read_comes_back_with_the_next_and_garbage_does_not`.
- **Cost:** One sync for each such scan.
