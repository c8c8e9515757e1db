# A C++ thread whose function was cast could not call `pthread_exit`

- **Found by** an independent check of the fix for [pthread-exit-same-name](pthread-exit-same-name.md).
- **How it showed:** A legal program failed its job.
- **Cause:** That fix demanded a `void *` parameter.
- **Fix:** It does so only if the function was named with no cast.
- **Test:** `a_threads_function_that_was_cast_may_call_pthread_exit_in_cpp`
- **Cost:** None.
