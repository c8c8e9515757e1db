# A repeat on URLs, without checksums, or with a kept input, could miss its job

- **Found by** independent checks of the clients in 0.7.0, and by reading [our fix](sheet-recounts-after-dataset-delete.md).
- **How it showed:** With other widths or another `--input-size`, the key of a job on URLs was refused, and so was any with `--keep-input`. With `--no-checksums --keep-input`, a sample whose dataset was deleted got a second job.
- **Cause:** The ledger had no URL's version, and then no checksum. And only an opening with the job's fingerprint could say that its input was still kept.
- **Fix:** [The ledger notes the versions, and files without checksums are compared by their parts](../requests-by-content.md). A client that has found its job may open it again by its id.
- **Test:** `a_key_finds_its_job_on_urls_with_other_widths_unless_a_file_has_changed`, `a_sample_without_checksums_is_not_counted_again_once_its_dataset_is_deleted`, `a_sample_that_keeps_its_input_finds_its_job_with_other_widths`.
- **Cost:** One more entry in the log for each opening of an import. A job on URLs from before format 6 is found only by the same command. Without checksums, another `--input-size` may cut the files otherwise, and they then count as other files.
