# What only an absent notary has yet to put into the bucket can be called lost

**This bug is open.**

- **Found by** reading the fix of [others-serve-during-take-in](others-serve-during-take-in.md).
- **How it showed:** An independent check got a false "DATA IS LOST", and a complete backup that lacked a result. That took a backup before every notary was ready, against the runbook.
- **Cause:** A notary marks the bucket when it begins to take a store in. One that has not been started, or that finds the bucket full, leaves no mark. So the others call its objects lost, and a backup of the bucket lacks them.
- **Fix:** None yet. The runbook has every notary started first. The ledger should record which notaries have taken their stores in since a move.
- **Test:** None yet.
