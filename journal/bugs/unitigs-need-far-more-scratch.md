# At a small k, unitigs needed many times the stated scratch room

- **Found by** an independent check of results and their tools.
- **How it showed:** At k = 13 an export failed with 20 bytes for each solid k-mer, where the guide asked for 4.
- **Cause:** The room goes by unitigs and links. For 5 million random bases in 40 MB of memory, the scratch files peaked at 2.3 bytes a k-mer at k = 31, 11 at 15, 39 at 13 and 155 at 11.
- **Fix:** The guide and `--help` misdescribed sound behaviour, and are corrected. The export already failed clearly, and wrote nothing wrong.
- **Test:** None, since only words changed.
- **Cost:** None.
