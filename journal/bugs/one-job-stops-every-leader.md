# A panic while one job was scheduled would have stopped every leader in turn

- **Found by** an independent review of the code. No request is known that causes one.
- **How it showed:** Only with a planted panic. By reading, the leader exited, and so did each successor that met the same job.
- **Cause:** Any panic of the scheduler ended its process.
- **Fix:** The scheduler is replaced within its term, and [the job is set aside](../quarantine.md) if it panics there again. `job explain` says so.
- **Test:** `a_job_at_which_the_scheduler_panics_is_set_aside_and_says_so_while_others_end`.
- **Cost:** Each panic costs the other jobs what a change of leader does. A panic with no job at hand still ends the process.
