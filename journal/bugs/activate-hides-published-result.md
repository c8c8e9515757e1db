# `cluster activate` hides a result that was published since a restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** A backup of format 5 was restored, and a result that had been unpublished was published again. After the activation it was hidden. Nothing is lost, and publishing again mends it.
- **Cause:** [Our fix](../standings.md) brought this. Format 5 counts no publications, so the older list wins.
- **Fix:** While the format counts no publications, a coordinator refuses to publish a result that its list would hide, and says to activate first. So no confirmed publication is undone.
  Counting it in that coordinator's list alone would not do: the result could be unpublished at another, and the higher count would make it public after the next restore.
- **Test:** `what_was_last_ordered_for_a_result_outlasts_a_restore_across_the_activation`.
- **Cost:** Such a result can be published again only after the activation. A coordinator with a new disk has no list, and still accepts the publication.
