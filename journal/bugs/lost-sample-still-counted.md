# A sample whose result was lost was still called counted

- **Found by** an independent check.
- **How it showed:** `study status` and `study wait` said that all was well. Running the sheet again mended nothing, and the study could be published.
- **Cause:** A sample's state came from the ledger alone, which knows of no losses.
- **Fix:** Statuses go by the notaries' alerts too, and show the sample as lacking. A sheet counts it again, and publishing it is refused.
- **Test:** `a_lost_sample_is_not_counted_its_deleted_reads_go_and_the_advised_job_mends_it`.
- **Cost:** None.
