# A ported thread can still work on after `pthread_exit`

- **Found by** reading the fix of [pthread-exit](pthread-exit.md).
- **How it showed:** An inner function called it. Its caller wrote a word, and returned that function's value. The job was finalized with that word, which the native program never writes.
- **Cause:** The stand-in only returns a mark from the calling function. If the callers hand the mark on, nothing sees what they did meanwhile.
- **Fix:** The call fails the task at once, unless it is made in the very call that the thread began with. That function is known by the name that `pthread_create` was given, and a second call of it by the depth of the stack.
- **Test:** `a_thread_that_would_go_on_after_pthread_exit_fails_its_task`
- **Cost:** A thread that is started through a pointer variable, or whose function has over 30 kB of variables, must return and not call `pthread_exit`. The error says so.
