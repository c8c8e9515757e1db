# One of two changes to a quota that are made at once may be refused

**This bug is open.**

- **Found by** an independent check of the fix for [overtaken-command-retries](overtaken-command-retries.md).
- **How it showed:** 34 of 662 were refused under load. Nothing was lost.
- **Cause:** The client takes a change that landed between its two readings for one that changed nothing.
- **Fix:** None yet. Read the record before the count of edits too.
- **Test:** [quota-sets-at-once-fail](../../tests/known-bugs/quota-sets-at-once-fail), which is expected to fail.
