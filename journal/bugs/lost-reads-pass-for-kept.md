# A sample's lost reads passed for kept

- **Found by** an independent attack on this release's fixes.
- **How it showed:** `study status` said that they were kept, and a sheet with `--keep-input` succeeded without sending them. With the result lost too, no sheet could count the sample again.
- **Cause:** A study's status offered every dataset that the ledger had.
- **Fix:** It leaves out those that the notaries report lost, so a sheet sends the files again.
- **Test:** `a_sheet_keeps_a_samples_lost_reads_again`.
- **Cost:** None. The lost dataset stays until it is deleted.
