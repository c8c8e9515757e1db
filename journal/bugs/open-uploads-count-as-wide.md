# An idle grid refused a submitter's 531st `job open`

- **Found by** an independent check of the fixes.
- **How it showed:** Each empty upload "counts for 3961 tasks". Release 0.3.0 took all 600.
- **Cause:** An upload counted for its draft. Where the size is unknown, the draft says only how wide to tally, and is never scheduled.
- **Fix:** Such an upload counts for its early job, and at its end for its real plan. A draft that no job may have is still refused at once.
- **Test:** `an_upload_of_unknown_size_does_not_count_for_its_wide_draft`.
- **Cost:** On a full grid, such an upload is refused at its end and not at its start. It stays open.
