# A few tiny jobs with millions of tasks made every coordinator run out of memory

- **Found by** an independent check of the ledger.
- **How it showed:** Five jobs of 60 kB with `--graph-tasks 3900000` killed each leader in turn, again after every restart.
- **Cause:** Only one job's tasks were bounded. The leader has state for every task, and a coordinator that read a snapshot had a copy of every blank one.
- **Fix:** The ledger adds up the tasks of uploads, early jobs and jobs (`ledger/load`), and refuses what passes [a bound](../../docs/storage.md#what-the-grid-can-hold). Large jobs that an older ledger holds already run one after another. Blank tasks share one allocation after a snapshot too.
- **Test:** `the_plan_for_four_times_the_full_size_is_within_what_one_job_may_hold`, `unfinished_tasks_are_bounded_for_a_job_a_submitter_and_the_grid_and_a_small_job_still_fits`, `jobs_of_format_2_that_the_leader_has_no_memory_for_together_run_one_after_another`.
- **Cost:** A job may have 2 million tasks, down from 4. A submitter can queue five jobs of 20 TB, and no longer any number.
