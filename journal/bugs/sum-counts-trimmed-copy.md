# Open: a sum of fetched results counts a partial copy twice

- **Found by** an independent check of the first samples of reads, before their release.
- **How it showed:** `result merge` added the results of raw and trimmed reads, and of first mates and their BAM.
- **Cause:** A receipt has no samples of reads, since it may be published.
- **Fix:** Only in part: a BAM is now known beside both its files of mates, wherever they stand. `job fetch` could write the samples beside the receipt, which was not tried. Until then, pool kept reads, which are compared.
- **Test:** `sum_counts_trimmed_copy`, which is expected to fail; `a_file_that_has_both_mates_repeats_their_two_files`.
