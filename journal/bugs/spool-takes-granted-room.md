# An import's spool took the room of its parts, which cost a download

- **Found by** CI, where a test failed 3 runs of 25 on a busy machine.
- **How it showed:** The archive sent the file 2.8 times, and 2.5 are allowed.
- **Cause:** If the whole download came before the first parts were saved, the spool kept it all. The disk then refused parts that the ledger had granted. That ended the task, and the spool was emptied only afterwards.
- **Fix:** The spool gives way inside the claim that needs its room. See [what an import may cost](../import-costs.md).
- **Test:** [full-store-downloads-again](../../tests/known-bugs/full-store-downloads-again) with `--late-parts`, which forces that order; `a_disk_is_full_only_if_it_refuses_a_part_that_comes_by_itself`; `a_busy_disk_keeps_its_size_and_a_resized_one_does_not`
- **Cost:** On a full disk, a write may wait while one block is written and deleted. A disk whose size has changed is walked twice.
