# A repacked copy counted twice beside a URL, a pipe or a dataset

- **Found by** an independent check of release 0.8.0.
- **How it showed:** A dataset of `a.fa` and its gzip `z.fa.gz` gave the root of the file counted twice, with no warning.
- **Cause:** Only two local files were compared unpacked. All else went by checksums of the packed bytes, or by guesses from names.
- **Fix:** [A fingerprint of each input's records](../input-fingerprints.md).
- **Test:** `a_copy_that_is_packed_otherwise_is_found_in_a_url_a_pipe_a_dataset_a_source_and_a_sum`.
