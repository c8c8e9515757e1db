# The JSON and the gauge said "all copies" while data was lost

- **Found by** an independent check.
- **How it showed:** `store.all_copies`, which the manual gives as the sign of a settled grid, was true beside "DATA IS LOST".
- **Cause:** It left lost objects out. Only the text made up for that.
- **Fix:** [One judgement](../seen-copies.md) feeds the text, the JSON and the gauge.
- **Test:** `a_lost_sample_is_not_counted_its_deleted_reads_go_and_the_advised_job_mends_it`.
- **Cost:** A grid does not settle until its lost jobs are restored or deleted.
