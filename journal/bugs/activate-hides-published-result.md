# `cluster activate` hides a result that was published since a restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** A backup of format 5 was restored, and a result that had been unpublished was published again. After the activation it was hidden. Nothing is lost, and publishing again mends it.
- **Cause:** [Our fix](../standings.md) brought this. Format 5 counts no publications, so the older list wins.
- **Fix:** A grid that has been restored refuses to publish while its format counts no publications, and says to activate first. So no confirmed publication is undone.
  Our first fix refused only what the coordinator's own list would hide, and an independent check published at one with a new disk.
  Counting it in that coordinator's list alone would not do: the result could be unpublished at another, and the higher count would make it public after the next restore.
- **Test:** `what_was_last_ordered_for_a_result_outlasts_a_restore_across_the_activation`; `activate-hides-published-result`.
- **Cost:** A grid of format 5 that was ever restored cannot publish, or edit a page, between its upgrade and the activation.
