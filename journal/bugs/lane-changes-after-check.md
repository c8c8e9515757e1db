# A lane that was overwritten during a sheet took the counted one's place

- **Found by** an independent model of a study, before the release.
- **How it showed:** A sample's reads were not kept, so a further lane had its first uploaded again. That file was overwritten after the sheet had compared it. The sheet exited with 0, and signed the other reads.
- **Cause:** The grid checked only how many files the job had read.
- **Fix:** It compares each with the contents that the sheet has recognised.
- **Test:** `a_lane_that_is_overwritten_after_the_check_takes_no_ones_place`.
- **Cost:** None.
