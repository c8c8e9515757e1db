# A result that was unpublished before format 6 is public again after a whole restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** Upgrade, back up, unpublish, activate and restore. The result is public.
- **Cause:** The migration gives no standing to what is not published, so no list has it.
- **Fix:** From format 6 on, a list also has every result that has been public since. One that is public in a restored ledger of an earlier format, and is not among those, had been unpublished. It gets the lowest standing that bars.
  Giving every result a standing would have made the lists grow with the jobs, and hidden a result whose first publication a restore had undone.
- **Test:** `what_was_last_ordered_for_a_result_outlasts_a_restore_across_the_activation`.
- **Cost:** An id in each list for each published result. The grid must have run this release in format 6 or later before the restore.
