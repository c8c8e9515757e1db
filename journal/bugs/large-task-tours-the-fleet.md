# A task that fits no worker's disk visits them all

- **Found by** an independent search for stalls on real processes.
- **How it showed:** With 24 workers it took 26 tries and 549 s until a notary ran the task.
- **Cause:** A full disk first deletes its spare copies. However little that frees, the try counts as no failure, and the next comes up to 30 s later.
- **Fix:** **Open.** None has been built. A disk should count as cleared only if the write would now fit.
- **Test:** [`large-task-tours-the-fleet`](../../tests/known-bugs/large-task-tours-the-fleet), which is expected to fail.
