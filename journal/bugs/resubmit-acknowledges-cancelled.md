# A repeated submission said that the grid had the input of a cancelled job

- **Found by** an independent check of the clients.
- **How it showed:** `job submit --key` printed "The grid has the job and its input", although that input was deleted.
- **Cause:** A job that the key had found was announced like a new one.
- **Fix:** It says that the key has already made the job, and whether that was cancelled or has failed. It still prints the id and exits 0, since a retry must find the first job. `--wait` gives the job's own exit code.
- **Test:** `a_cancelled_job_is_called_so_by_a_repeated_submission_and_by_a_wait_with_no_time`
- **Cost:** One more request for a repeated submission.
