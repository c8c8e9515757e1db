# A worker that restarts just after hearing a thief's roster trusts it for good

**This bug is open.**

- **Found by** an independent check of the fix for [replaced-hosts-take-workers-back](replaced-hosts-take-workers-back.md).
- **How it showed:** After the stolen host was replaced, the worker dialled only the thief, though the other coordinators had always answered.
- **Cause:** At its start, the worker follows its saved roster before it has asked those that it trusts.
- **Fix:** None yet. Ask them before a roster with other keys is saved.
- **Test:** [restart-confirms-thief](../../tests/known-bugs/restart-confirms-thief), which is expected to fail.
