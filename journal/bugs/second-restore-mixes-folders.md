# The runbook's restore unpacked over the live folders the second time

- **Found by** an independent check of the new backup steps.
- **How it showed:** `mkdir old` failed, so nothing was moved away, and `tar` ran all the same. No harm was seen.
- **Cause:** A `;` in the runbook's command, and a fixed name for the old folders.
- **Fix:** The folders that exist go to a new place each time, and `tar` runs only if that has worked.
- **Test:** `a_restore_keeps_a_linked_store_on_its_disk_and_never_mixes_two_days`. [`assay restore`](../incarnations.md) has since replaced that command.
- **Cost:** None.
