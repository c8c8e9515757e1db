# A whole restore does not start if most files are of an earlier incarnation

- **Found by** an independent attack on the fixes for 0.7.0.
- **How it showed:** The first host had a file from after an earlier restore, and the other two from before it. The grid waited for `cluster recover`, which lost nothing.
- **Cause:** [Our fix](../restore-point.md) takes no ledger of another incarnation, even one from which the first host's descends.
- **Fix:** **Open.** None has been built. We kept that fix, since such a ledger may also be of a history that was given up.
- **Test:** [`earlier-files-stop-restore`](../../tests/known-bugs/earlier-files-stop-restore), which is expected to fail.
