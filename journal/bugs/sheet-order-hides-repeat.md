# A copy of an earlier sample's reads passed if its row stood above that sample's

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A sheet with no `--name` was submitted again with a new first row. Both samples got jobs of the same reads.
- **Cause:** A sample that had its job was not searched for repeats, and rows were taken in the sheet's order.
- **Fix:** Samples that have their jobs come first.
- **Test:** `no_file_becomes_two_samples_by_two_sheets_or_by_half_a_swap`.
- **Cost:** Two more requests for each sample.
