# An intersection that lacked rare k-mers could go into a sum

- **Found by** an independent check of release 0.9.0.
- **How it showed:** The intersection of results with `--min-count` 2 and 1 says 1, since it has such counts. A sum took that to mean that nothing was dropped.
- **Cause:** One number stood for both the least count and completeness.
- **Fix:** Its `origin.json` records the loss, and a sum refuses it. Refusing the intersection itself would have refused reads beside a genome, which is its usual use.
- **Test:** `no_sum_takes_a_result_that_lacks_rare_kmers_or_says_more_than_its_reader_knows`.
