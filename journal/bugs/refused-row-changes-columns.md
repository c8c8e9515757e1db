# A row that was refused or not reached still changed its sample's columns

- **Found by** an independent check of release 0.9.0.
- **How it showed:** After a damaged file or Ctrl-C, the signed list had the new donor and checksum beside the old counts.
- **Cause:** The ledger merged a row's fields before it looked at the row's outcome.
- **Fix:** Reads and columns change together, or not at all.
- **Test:** `no_sheet_passes_over_a_lane_that_was_refused_or_brings_back_one_that_was_cancelled`.
- **Cost:** None.
