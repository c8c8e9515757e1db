# A notary took a result's file for an equal part that was deleted

- **Found by** an independent check of chained jobs, from reading.
- **How it showed:** A pipeline copied its input, a second job read its dataset, and that was deleted. For a minute, a job on the first result was sent to a file that was gone.
- **Cause:** The cache of opened pieces was keyed by job and hash, and a cached piece stands for one file.
- **Fix:** The key has the kind too.
- **Test:** `a_results_file_can_be_read_once_an_equal_part_is_deleted`.
- **Cost:** None.
