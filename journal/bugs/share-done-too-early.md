# The share of work done read 98% far too early

- **Found by** [the run of 20 TB](../runs/twenty-terabytes.md).
- **How it showed:** It did so from the middle of the second pass's mapping, under a new leader.
- **Cause:** By reading: the notaries' outbound capacity is learned from its best rate. Input that had gone out before the forecast began was valued at the pace of a few repairs, and outweighed all that was left.
- **Fix:** The share takes that link to be at least as wide as the inbound one. [The ETA of a job in passes](../eta.md#passes-after-an-upload) already did. That run has not been repeated.
- **Test:** `input_that_went_out_before_the_forecast_began_does_not_make_the_job_look_done`.
- **Cost:** None.
