# A short `job wait --timeout` said that a finalized job had not ended

- **Found by** an independent check of the clients.
- **How it showed:** With `--timeout 0` it exited 3 in up to 17 calls of 20.
- **Cause:** The time also covered the first request, and the message stated what nobody had said.
- **Fix:** When the time is up it asks for the status once. If no answer comes, it says so, and exits 3.
- **Test:** `a_cancelled_job_is_called_so_by_a_repeated_submission_and_by_a_wait_with_no_time`
- **Cost:** During an outage the command ends 7 s after its time.
