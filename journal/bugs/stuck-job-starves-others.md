# A job that waited for one part of its input kept every other job from its reducers

- **Found by** an independent check of the core.
- **How it showed:** with the holders of one part down, that job's reducers took every slot, and another submitter's small job stood still.
- **Cause:** a job could pass full slots only if users' kernels or an upload held them.
- **Fix:** it may also pass reducers that wait for a mapper, whatever the reason.
- **Test:** `reducers_that_wait_for_a_mapper_keep_no_other_job_from_a_slot`.
- **Cost:** up to one more reducer on each worker while another job is mapping.
