# Of two `quota set` commands at once, one was confirmed and lost

- **Found by** an independent check of the ledger.
- **How it showed:** `--jobs 1` and `--bytes 1GB` ran together, and one limit was unlimited afterwards.
- **Cause:** The client read all limits, and wrote them all back. So did `project set`, and the coordinator for `job publish`.
- **Fix:** The write is an [order](late-change.md) that counts from before the read. If it is overtaken, the client reads and writes again.
- **Test:** `changes_to_one_quota_that_are_made_at_once_all_stand`.
- **Cost:** None of its own.
