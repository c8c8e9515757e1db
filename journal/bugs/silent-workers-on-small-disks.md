# Two silent workers made a job of seconds take minutes on small disks

- **Found by** an independent check of 0.5.0, on an overloaded machine.
- **How it showed:** With two of twelve workers silent, a job took 327 to 831 s on disks of 0.3 to 1.5 MB.
- **Cause:** Probably those that [0.6.0 mended](../passes.md#a-worker-that-never-answers). Such a job now takes 11 to 12 s on real processes, on disks of 0.5 to 100 MB. One suspect was left: a task that seems to fit nowhere goes to the emptiest disk, which is the silent worker's.
- **Fix:** Such a task goes to a worker that has run late, and finished nothing since, only for want of another.
- **Test:** `a_task_that_seems_to_fit_nowhere_does_not_go_to_a_stallers_empty_disk`. `two_silent_workers_of_twelve_cost_seconds_on_disks_of_any_size` passes without this fix too.
- **Cost:** None that we saw.
