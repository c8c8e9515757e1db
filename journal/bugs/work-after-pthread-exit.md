# A ported thread can still work on after `pthread_exit`

**This bug is open.**

- **Found by** reading the fix of [pthread-exit](pthread-exit.md).
- **How it showed:** An inner function called it. Its caller wrote a word, and returned that function's value. The job was finalized with that word, which the native program never writes.
- **Cause:** The stand-in only returns a mark from the calling function. If the callers hand the mark on, nothing sees what they did meanwhile.
- **Fix:** None yet. Unwind the stack, or refuse the call outside a thread's own function.
- **Test:** [work-after-pthread-exit](../../tests/known-bugs/work-after-pthread-exit), which is expected to fail.
