# A module over the limit of memory was compiled again for every attempt

- **Found by** an independent check of the fix for [compiling-cannot-be-stopped](compiling-cannot-be-stopped.md).
- **How it showed:** Two workers compiled it 100 times, and other jobs waited for their cores. Its job took 13 minutes to fail.
- **Cause:** Only successes were cached. And notaries tried 26 times, with pauses, as for any failure that is not signed.
- **Fix:** That failure is cached too, and a seal's names the limit. It has a kind of its own, and the job fails once every notary has reported it for one task. Each is asked, since the count differs between processors.
- **Test:** `a_compilation_is_stopped_at_its_limit_of_memory_with_a_fault_that_is_never_signed`, `a_job_fails_once_each_notary_has_found_its_module_too_large_to_compile`
- **Cost:** Protocol 7 gains a kind of failure. While a notary is away, the job still fails only after the 26 tries.
