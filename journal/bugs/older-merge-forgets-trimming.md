# Release 0.8.0 added a trimmed result to an untrimmed one

- **Found by** an independent check of release 0.9.0.
- **How it showed:** The sum was that of no count of the reads, and passed for untrimmed.
- **Cause:** `origin.json` had no format number, so 0.8.0 skipped the new field.
- **Fix:** It has one now. A trimmed result's file also lacks a field that 0.8.0 needs. Folders that 0.9.0 wrote cannot be changed.
- **Test:** `no_sum_takes_a_result_that_lacks_rare_kmers_or_says_more_than_its_reader_knows`.
- **Cost:** 0.9.0 cannot read this release's trimmed folders of `reference` and `merge` either.
