# The key of a job on a dataset was refused once the dataset's own job had ended

- **Found by** an independent check of the clients.
- **How it showed:** "This key was used for other input or parameters", for the same command.
- **Cause:** The fingerprint had the dataset's size in the store, which includes its job's modules until that ends.
- **Fix:** A dataset is sized by its parts, which is what the store said after the end. A key that was made before the end is found by [parameters and contents](../requests-by-content.md).
- **Test:** `the_key_of_a_job_on_a_dataset_outlasts_the_datasets_own_job`.
- **Cost:** None for a job with checksums. An upload that 0.5.0 left open, while its dataset's job still ran, may need another key, as it would have once that job ended.
