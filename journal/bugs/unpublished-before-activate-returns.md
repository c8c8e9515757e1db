# A result that was unpublished before format 6 is public again after a whole restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** Upgrade, back up, unpublish, activate and restore. The result is public.
- **Cause:** The migration gives no standing to what is not published, so no list has it.
- **Fix:** **Open.** Giving every result one would widen [another bug](activate-hides-published-result.md), so the two need one fix.
- **Test:** [`unpublished-before-activate-returns`](../../tests/known-bugs/unpublished-before-activate-returns), which is expected to fail.
- **Cost:** None yet.
