# Of four restored coordinators, the last to start could stay out

- **Found by** an independent check of the operator's tools.
- **How it showed:** Four hosts were restored from one backup, and one started some seconds late. The others had gone on, and it kept its ledger and stayed out. No job was lost, but none could be erased.
- **Cause:** Recovery assumed that only a minority of disks had gone back. Of four, that and one absent voter make no majority. But the three that were there knew that they were all copies.
- **Fix:** An absent voter is also waited for if it makes a majority with the disks that are known to be copies, or empty.
- **Test:** `four_or_six_that_are_all_restored_wait_for_the_last`.
- **Cost:** Four or six that are restored while one is dead need `assay cluster recover`, as three or five do.
