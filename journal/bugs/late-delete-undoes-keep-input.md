# A held-up `dataset delete` undid a later `--keep-input`

- **Found by** an independent check of format 5. Release 0.5.0 has it too.
- **How it showed:** A deletion was held up in a proxy, and given up. The command that had made the dataset was repeated under its key, and succeeded. Then the deletion arrived, and took effect.
- **Cause:** Only an upload that named a dataset overtook its deletion. A repeat names files.
- **Fix:** In [format 5](../format-5.md), an upload that asks to keep its input also wants the dataset that its key has made. That holds even if the ledger refuses the key as reused.
- **Test:** `a_late_deletion_spares_a_dataset_whose_submission_was_repeated_since`.
- **Cost:** It stays open until activation.
