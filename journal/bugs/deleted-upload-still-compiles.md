# A deleted upload's seal was compiled to its end

- **Found by** an independent check of the fix for [compiling-cannot-be-stopped](compiling-cannot-be-stopped.md).
- **How it showed:** It did if `job submit` was still connected.
- **Cause:** A compilation was stopped only once nobody waited for it.
- **Fix:** It stops when its job ends, whoever waits.
- **Test:** `compiling_outlasts_its_attempt_but_not_its_job_or_its_time_limit`
- **Cost:** None.
