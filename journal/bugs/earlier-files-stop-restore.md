# A whole restore does not start if most files are of an earlier incarnation

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** The first host had a file from after an earlier restore, and the other two from before it. The grid waited for `cluster recover`, which lost nothing.
- **Cause:** [Our fix](../restore-point.md) takes no ledger of another incarnation, even one from which the first host's descends.
- **Fix:** Such a host now gets a log with no entry, which is marked as restored. That is the earliest backup of every history, so it counts as any earlier file does, and can never lead. So does a host whose file has a damaged ledger. The recovery protocol is unchanged.
  Naming the ancestors in the incarnation's name would have covered only as many restores as fit into it.
- **Test:** [`earlier-files-stop-restore`](../../tests/known-bugs/earlier-files-stop-restore).
- **Cost:** None. Under a name that the operator made up, nothing says that the first host has a ledger, and an emptied one counts as lost.
