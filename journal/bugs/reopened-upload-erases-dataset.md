# Closing an upload that a restore had reopened erased its earlier dataset

- **Found by** an independent check of suspected losses.
- **How it showed:** The ledger went back to an open upload with `--keep-input`, which was closed with other reads. When the operator chose the newer ledger, its result was there and its dataset was not.
- **Cause:** Only an older history's result was spared. Datasets came later, and nobody extended the guard.
- **Fix:** A record of another history spares the input too, and stays for as long as the dataset does. A failed job's dataset gets a mark of its own. See the [rule](../deleting-after-a-restore.md).
- **Test:** `an_upload_that_is_closed_again_leaves_its_first_result_and_dataset_until_the_job_is_deleted`; `a_reopened_upload_that_expires_leaves_the_dataset_of_a_job_that_had_been_deleted`; `a_failed_jobs_dataset_goes_when_it_is_deleted_and_not_when_its_upload_is_closed_again`.
- **Cost:** A job with two histories keeps both inputs, until it is deleted. The older counts as [another program's files](../real-room.md).
