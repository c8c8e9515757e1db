# A job that had lost its tallies stood still while any notary was down

- **Found by** an independent check of the fix for [stale-tally-passes-lie](stale-tally-passes-lie.md).
- **How it showed:** A job was running at the upgrade from 0.3.0, and one host of three then went down. The job stood still until that was back.
- **Cause:** That fix renamed a table's tallies, so the table has to be sealed again. But they counted as missing only once every notary had answered.
- **Fix:** They are missing if enough notaries answer to save them anew, and none has them. A mistake costs one more seal.
- **Test:** `lost_tallies_are_made_again_while_a_notary_is_down`.
- **Cost:** A table may be sealed again while all holders of its tallies are away.
