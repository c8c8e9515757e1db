# A second restore lifted a confirmed suspension

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** An account was suspended and pardoned. A restore brought the suspension back, and the operator confirmed it. After a restore of an older backup, the account was let in.
- **Cause:** [Our fix](../standings.md) brought this. A ledger with its own bar did not take the list's count, so that bar never outranked the pardon.
- **Fix:** It takes the count, and keeps the bar.
- **Test:** `a_bar_that_a_restore_has_brought_back_outlasts_the_next_restore`, and [the script](../../tests/known-bugs/second-restore-lifts-suspension), which is run by hand.
- **Cost:** If a later backup is then restored after all, the pardon must be given again.
