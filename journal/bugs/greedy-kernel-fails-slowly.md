# A module over the limit of memory was compiled again for every attempt

- **Found by** an independent check of the fix for [compiling-cannot-be-stopped](compiling-cannot-be-stopped.md).
- **How it showed:** Two workers compiled it 100 times, and other jobs waited for their cores.
- **Cause:** Only successes were cached.
- **Fix:** That failure is cached too, and a seal's names the limit.
- **Test:** `a_compilation_is_stopped_at_its_limit_of_memory_with_a_fault_that_is_never_signed`
- **Cost:** None. The job still fails only after the notaries' 26 tries and their pauses, as for any failure that is not signed. That takes minutes.
