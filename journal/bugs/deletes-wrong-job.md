# `job delete` with one character, or with another owner's name, deleted a result

- **Found by** reading the code, and shown by an independent check of the ledger.
- **How it showed:** `job delete 5` deleted the job whose id began with 5. An operator's `job delete test` deleted somebody else's `test`. A job that was named after an upload's id answered for it, and `job close` exited 0 for a job that was cancelled, deleted or another's.
- **Cause:** One lookup took any prefix and anybody's name, for every command. `job close` took any status as success.
- **Fix:** Commands that change a job take 8 digits or a name of the caller's own, and others 4 digits. A whole id is never a name. `job close` reads the status that it gets.
- **Test:** `a_slip_or_anothers_name_changes_no_job_and_no_job_answers_for_anothers_id`, `closing_again_succeeds_only_for_a_job_of_ones_own_that_the_grid_still_has`.
- **Cost:** An operator needs the id to publish or delete another's job. A client of 0.3.0 still finds another's job by name.
