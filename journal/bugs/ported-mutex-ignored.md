# A ported thread passed a mutex that its creator held

- **Found by** an independent check of the clients.
- **How it showed:** A correct program was finalized with "0 lines", and natively writes "12 lines".
- **Cause:** The stand-in runs a thread at once, and its locks did nothing.
- **Fix:** A mutex knows whether it is held. Locking one that is fails the task, as waiting for a condition does.
- **Test:** `a_thread_that_locks_a_mutex_which_its_creator_holds_fails_its_task`
- **Cost:** None.
