# One lost file of a published study blocked every backup

- **Found by** an independent check.
- **How it showed:** The job could not be deleted while it was published, and no backup was complete without it. Counting the reads again gave the same root, and mended nothing.
- **Cause:** Repair looked only in the job's own folders.
- **Fix:** It [takes a lost file from any job with the same listing](../seen-copies.md#mending-from-a-twin).
- **Test:** `a_lost_sample_is_not_counted_its_deleted_reads_go_and_the_advised_job_mends_it`.
- **Cost:** The second job must have the first's `--reducers` and `--graph-tasks`, which `study status` prints. If the reads are gone too, the study must still be withdrawn.
