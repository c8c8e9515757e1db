# `--threads 65535` used up a machine's threads, and aborted

- **Found by** us, in [giving every option extreme values](../overflow-checks.md).
- **How it showed:** `assay reference` aborted with "failed to spawn thread". With 2,147,483,648 it had not ended after 15 s.
- **Cause:** Three commands each turned the option into a number of threads, with no bound.
- **Fix:** One function does, and starts at most 1,024. No answer depends on the number.
- **Test:** `no_wish_starts_more_threads_than_a_system_can_spare`.
- **Cost:** None.
