# A job could be finalized on copies of its result that had rotted

- **Found by** reading the fix of [finalizes-without-its-files](finalizes-without-its-files.md).
- **How it showed:** With three notaries, a file of 50 kB that had a flipped bit on every disk counted as saved. The job's input would then have been deleted.
- **Cause:** Only small files, and those of a lone notary, were read back. The others counted by their length.
- **Fix:** Every notary reads its copies of the result back before it lists them. A bucket is still trusted to keep its objects.
- **Test:** `a_results_large_file_that_has_rotted_does_not_count_for_its_length`
- **Cost:** Finalizing reads each notary's share of the result once, on four cores. At 1 GB/s that is 17 minutes for a terabyte a notary. It was not measured at that size.
