# A sum of local results counted a shared file twice

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** [The guard](merge-counts-shared-file-twice.md) passed two results of `assay reference`.
- **Cause:** They recorded no files.
- **Fix:** `reference` writes them to `origin.json`.
- **Test:** `a_sum_of_results_that_share_reads_needs_to_be_allowed`.
- **Cost:** At `--min-count 1` it hashes its input. That has not been timed.
