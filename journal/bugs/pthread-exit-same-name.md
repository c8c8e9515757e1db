# A method with the name of a thread's function got past the check on `pthread_exit`

- **Found by** an independent check of the fix for [work-after-pthread-exit](work-after-pthread-exit.md).
- **How it showed:** `Thread::run` called `Task::run`, which called it. The thread went on, and the job was finalized. A first fix also compared types, and left a namesake of the same type.
- **Cause:** The header guessed from names whether it was in the call that the thread began with.
- **Fix:** It asks the sandbox, whose stack counter knows every call (`assay.stack_mark`), and no name counts. clang is kept from inlining a caller of `pthread_exit`, and from running `wasm-opt`. On the first thread,
  where the call skipped destructors, only C's `main` may make it. Unwinding in the host was rejected: it would skip C++'s destructors, which the native call runs.
- **Test:** `a_namesake_of_a_threads_function_may_not_call_pthread_exit_however_it_is_optimised`, `the_call_that_a_thread_began_with_may_call_pthread_exit_however_it_was_started`, `pthread_exit_skips_no_destructor`
- **Cost:** One more import in version 7 of the sandbox, so a program with threads runs in no other host of WASI. The check is in the module: one that was built before must be built again, and `wasm-opt` by hand
  can inline it away. A C variable's `cleanup` runs, as it does natively only with `-fexceptions`. The earlier limits on pointer variables and large frames are gone.
