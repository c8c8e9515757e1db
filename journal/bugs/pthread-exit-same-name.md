# A method with the name of a thread's function got past the check on `pthread_exit`

**Part of this bug is open.**

- **Found by** an independent check of the fix for [work-after-pthread-exit](work-after-pthread-exit.md).
- **How it showed:** `Thread::run` called `Task::run`, which called it. The thread went on, and the job was finalized.
- **Cause:** `__func__` has no class, and that fix had dropped the earlier check.
- **Fix:** The earlier check is back beside the new one, and in C++ the function must take a `void *`. To get past both, a function must have the start function's name and type, and its caller must work on and then return its value. No header can see that.
- **Test:** `a_method_with_the_name_of_a_threads_function_may_not_call_pthread_exit`. `known_bug_a_namesake_of_a_threads_function_whose_value_is_handed_on_may_call_pthread_exit` shows what is left.
- **Cost:** None.
