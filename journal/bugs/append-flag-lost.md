# A command gets other answers than natively about an output that it appends to

- **Found by** an independent check of the fix for [header-written-twice](header-written-twice.md).
- **How it showed:** `F_SETFL` lost the append mode, which failed the job. `lseek` and `unlink` answered otherwise than natively, in silence.
- **Cause:** The sandbox never reports the flag, always gives such a descriptor the output's end, and answers `unlink` with an error although it removes.
- **Fix:** The sandbox answers as POSIX does: it reports the flag, lets such a descriptor seek, and lets `unlink` and `ftruncate` succeed where they change no byte. Writing to an output that was removed while open fails the task. That `fopen` with "a" starts at the end is glibc's doing, so `sdk/wasi/cc` now does it.
- **Test:** `a_command_that_only_appends_gets_the_native_answers`, `a_command_that_tries_to_rewrite_an_output_is_rejected`
- **Cost:** C that is built without `sdk/wasi/cc` gets musl's answer from `ftell` there, and not glibc's.
