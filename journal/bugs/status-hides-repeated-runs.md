# A status hid the runs that gave no answer

- **Found by** an independent check of 0.8.0.
- **How it showed:** Volunteers spent nine runs' worth of CPU on a task, and the status reported six.
- **Cause:** `progress` counts the answers in the ledger, and a run that loses a race gives none.
- **Fix:** The leader reports each such run and its time, with the tasks' times. `job status` and `job profile` show their sums. They are in `activity`, since a coordinator that restarts forgets them, and no number in `progress` may fall. The profile's column SEALING is now CHECKING, since it also holds audits.
- **Test:** `a_status_and_a_profile_count_the_runs_that_gave_no_answer`.
- **Cost:** The time counts from a run's assignment, so it includes fetching and waiting. Nothing is counted until format 8 is active.
