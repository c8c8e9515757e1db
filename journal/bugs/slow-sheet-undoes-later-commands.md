# A sheet that was still uploading undid later commands

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A sample that had been removed came back, and so did a donor's name that had been taken out. Both were then published.
- **Cause:** The sheet sent every row's fields at its end, and only a sample's job was compared with what it had read. A removed sample was not compared at all.
- **Fix:** Each row names the revision that it read, and is refused if the sample has since been changed, removed or asked for. [The rule](../sheets-as-changes.md).
- **Test:** `a_slow_sheet_brings_back_no_sample_and_no_column`, and `a_sheet_gives_way_to_a_later_one_and_to_a_removal_but_not_to_its_own_repeat`.
- **Cost:** Of two sheets that want one sample otherwise at the same time, one fails for that sample.
