# Side inputs took a worker past its disk and memory limits

- **Found by** an independent check of users' pipelines.
- **How it showed.** Eight jobs with 200 MB of side input each left 1,063 MB on a worker with `--disk 300MB`. Thirteen of 120 MB made it restart for want of memory.
- **Cause.** The first attempt's input cache accounted for a program's attachments, but the program kept them after that cache was gone.
- **Fix.** Each job's program has an input cache of its own, which lasts as long as it does. When the disk is short, the least recently used program that no attempt is using is unloaded.
- **Test.** `side_inputs_of_many_running_jobs_stay_within_the_disk_limit`
- **Cost.** An unloaded program's attachments are fetched again. A worker gives up a task whose side input does not fit beside those in use, and the scheduler does not foresee that. Side inputs in memory leave less of it for other inputs.
