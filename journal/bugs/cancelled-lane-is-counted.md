# A lane whose job was cancelled was counted by the sample's next sheet

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A wrong file was added to a sample, and its job was cancelled. The corrected sheet signed all three files.
- **Cause:** The cancelled job's dataset was taken for the sample's reads.
- **Fix:** After a job has failed, a sheet must list all its files, or give `--replace`. That builds on the largest kept dataset that has only listed files.
- **Test:** `no_sheet_passes_over_a_lane_that_was_refused_or_brings_back_one_that_was_cancelled`.
- **Cost:** None.
