# Jobs that each fitted on the volunteers' disks stood still when they ran together

- **Found by** an independent check with lying workers.
- **How it showed:** five jobs' mappers filled every disk, and nothing moved again. `job explain` blamed a notary's disk. One job that was larger than the disks stood still too.
- **Cause:** a mapper's output stays until all reducers are proven, and those need every mapper. A full disk was waited out, as if room had to come.
- **Fix:** jobs have an order (since [replaced](../eviction.md)). One that no worker has room for, and that has finished nothing for 5 s, has later starved jobs set aside. They go on when they fit. If it does not fit alone, notaries run the tasks that were refused. `job explain` names each case.
- **Test:** `jobs_that_each_fit_on_the_disks_all_end_when_they_run_together`; `a_job_that_is_larger_than_all_disks_is_told_so_and_ends_on_the_notaries`; `a_full_disk_is_put_down_to_whoever_has_it`.
- **Cost:** what a job that is set aside had made is made again. New jobs are not held back beforehand, so that a small one need not wait for a large one. A job that is too large takes the notaries' cores and disks.
