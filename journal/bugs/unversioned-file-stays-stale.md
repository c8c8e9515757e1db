# A resumed import kept the old reads of a replaced file that has no version

- **Found by** an independent check of the clients and connectors.
- **How it showed:** A file with no tag or date was replaced. A resumed import was finalized with 1,500 reads of 3,000, and a repeated command was given the old file's job.
- **Cause:** A task's name and a request's fingerprint hash each file's version. Two unknown versions hash alike.
- **Fix:** A task that has read such a file leaves no record. A key that has already made a job of one is refused, with that job's id. See [what an import believes](../what-an-import-believes.md).
- **Test:** `nothing_that_was_read_of_a_file_without_a_version_is_taken_to_be_current`
- **Cost:** Each resumption fetches such files again. A finished command with one cannot be repeated under its key.
