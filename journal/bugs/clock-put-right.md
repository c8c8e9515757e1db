# After a coordinator's clock was put right, no worker could run a task

- **Found by** an independent check of clients' histories.
- **How it showed:** A host started two hours ahead, and was corrected. Notaries refused every capability as expired until they were restarted.
- **Cause:** A runner learned the time once, in its welcome.
- **Fix:** The coordinator tells it again as soon as its own date has jumped, and every five minutes. The scheduler no longer waits for a date that lies far ahead.
- **Test:** `workers_run_tasks_as_soon_as_a_clock_that_was_ahead_is_put_right`.
- **Cost:** One message of protocol 7.
