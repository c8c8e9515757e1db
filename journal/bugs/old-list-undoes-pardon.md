# A restore suspended an account that had been pardoned

- **Found by** an independent reading of the code, and then shown by our test.
- **How it showed:** One coordinator was down during the pardon. After a whole restore the account was suspended, which it was neither in the backup nor before the restore.
- **Cause:** That coordinator's list of revocations still named it, and lists had no order.
- **Fix:** [The latest list decides](../standings.md).
- **Test:** `a_restore_keeps_a_result_private_and_an_old_list_undoes_no_publication_or_pardon`; `the_latest_list_decides_in_whatever_order_the_lists_come`; `no_list_undoes_what_was_ordered_after_the_restore`.
- **Cost:** It takes format 6.
