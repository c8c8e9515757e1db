# A deletion that was held up destroyed a sample that a later sheet had confirmed

- **Found by** an independent check of release 0.9.0.
- **How it showed:** The sheet said "2 counted", and its user removed the files. Then an earlier `job delete` and `dataset delete` arrived.
- **Cause:** A sheet's order overtook only other orders about the study.
- **Fix:** It also overtakes an order to cancel or delete a sample's job or dataset. If the deletion comes first, the row is refused.
- **Test:** `a_deletion_that_was_held_up_does_not_take_what_a_later_sheet_has_confirmed`.
- **Cost:** Such a command has to be repeated if it crosses any change to the study.
