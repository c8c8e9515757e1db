# After its piece tables were lost, a job made every mapper five times over

- **Found by** an independent check of lying workers.
- **How it showed:** The only notary lost its disk during an upload, which was sent again. The job then took 709 s, and not 2.
- **Cause:** Nothing said that a table was missing, and a restored output comes without its table.
- **Fix:** A notary that finds a table on no disk tells a coordinator, and the ledger makes that output stale. The next run stores its table as a first one does.
- **Test:** `lost_tallies_and_piece_tables_are_made_again`.
- **Cost:** Such a run counts as recomputed, and the first runner loses its credit for the task.
