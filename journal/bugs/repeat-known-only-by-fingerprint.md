# A repeat on URLs, or without checksums, can miss its job

**This bug is open.**

- **Found by** an independent check of the clients in 0.7.0, and by reading [our fix](sheet-recounts-after-dataset-delete.md).
- **How it shows:** With other widths or another `--input-size`, the key of a job on URLs is refused. With `--no-checksums --keep-input`, a sample whose dataset was deleted gets a second job. No count is wrong.
- **Cause:** The ledger has no URL's version, and then no checksum. So [only the fingerprint](../requests-by-content.md) can say that the files are the same.
- **Fix:** None has been built. A fingerprint without the widths would also let an open upload be resumed with widths that its draft cannot have.
- **Test:** `known_bug_a_key_finds_its_job_on_urls_with_other_widths` and `known_bug_a_sample_without_checksums_is_not_counted_again_once_its_dataset_is_deleted`, which are expected to fail.
