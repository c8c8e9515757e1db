# A dataset that was masked in one encoding was counted in the other

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** Its job had the root of Phred+33, and a receipt that said 64.
- **Cause:** The new option was not part of a dataset's packing.
- **Fix:** [The rule](../quality-encodings.md#what-the-first-version-got-wrong) now refuses that job.
- **Test:** `parts_serve_only_the_encoding_that_they_were_masked_in`.
- **Cost:** None.
