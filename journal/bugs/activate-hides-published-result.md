# `cluster activate` hides a result that was published since a restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** A backup of format 5 was restored, and a result that had been unpublished was published again. After the activation it was hidden. Nothing is lost, and publishing again mends it.
- **Cause:** [Our fix](../standings.md) brought this. Format 5 counts no publications, so the older list wins.
- **Fix:** **Open.** We kept that fix, since it is worse to show a withdrawn result than to hide a published one.
- **Test:** [`activate-hides-published-result`](../../tests/known-bugs/activate-hides-published-result), which is expected to fail.
- **Cost:** None yet.
