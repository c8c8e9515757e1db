# A task that fitted nowhere was retried without a pause

- **Found by** an independent attack on the scheduler's fixes.
- **How it showed:** 128 assignments and 7 s of a notary's CPU in 30 s, for one task that was too large for the workers and for a full notary.
- **Cause:** [Our fix of the withholder's pause](withheld-seals-stop-job-in-passes.md) forgot a task's back-off whenever it went to the notaries, which hand it back.
- **Fix:** It is forgotten only until a notary has had no room either.
- **Test:** [`outgrown-task-retries-without-pause`](../../tests/known-bugs/outgrown-task-retries-without-pause).
- **Cost:** None.
