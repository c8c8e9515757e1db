# After a wave of repairs, few tables are proven for about ten minutes

- **Found by** the simulator at full size, once [many liars no longer stopped the sealing](many-liars-stop-sealing.md).
- **How it showed:** in `tidewater 2 --workers 8000`, 11 tables were proven in 560 s, and 722 in the next 140. The notaries' link was 93% full nearly all that time, so the job loses little. But broken seals are found late.
- **Cause:** over a thousand reducers finish together, and a table takes minutes over a home line. An old read counts for less of a notary's link, so that stallers stand in nobody's way. Reads that are slow only because they share the link
  count for less too, which lets in more and slows them all.
- **Fix:** A read is discounted only once it has taken twice its time, which is what sharing the link explains. It counts at its holder's timed rate, and a line that nobody has measured counts as fast. The first change alone left 20 reads at once, of 27.
- **Test:** `tables_that_are_ready_together_are_read_a_few_at_a_time`. The full-size run was not repeated.
- **Cost:** A holder that stalls keeps its part of a scarce link twice as long.
