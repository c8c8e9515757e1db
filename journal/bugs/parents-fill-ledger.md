# Records of parents counted against no bound

- **Found by** reading the ledger for other tables like [the datasets' pins](dataset-list-freezes-coordinators.md). It was not run on a real grid.
- **How it would show:** A job may name 100,000 results as its files. Its record takes 5 MB or more, and stays with its status after it is cancelled. The ledger keeps 10,000 such statuses.
- **Cause:** A job's load ends with its data, and its record outlives that.
- **Fix:** Once all records name two million parents, a coordinator refuses a job that names over 256. Charging each owner would have needed a new layout, since a record that only its children hold has none.
- **Test:** `records_that_have_filled_their_share_of_the_ledger_leave_room_only_for_jobs_with_few_parents`.
- **Cost:** One submitter can keep the others to 256 parents a job, and can still add about 15 kB with each job.
