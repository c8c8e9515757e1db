# A lane that was sent again was refused as a repeat of itself

- **Found by** an independent model of a study, before the release.
- **How it showed:** A sample's newest dataset had been deleted, and an earlier one was kept. A sheet with all its files was refused.
- **Cause:** A sample whose job read any dataset was taken to keep all its files, so those were searched for repeats.
- **Fix:** Only one that reads its newest dataset is.
- **Test:** `a_lane_whose_reads_were_deleted_is_sent_again_beside_those_that_are_kept`.
- **Cost:** None.
