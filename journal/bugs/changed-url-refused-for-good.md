# A URL whose contents changed, and whose size did not, was refused until a job was deleted

- **Found by** an independent check of release 0.9.0.
- **How it showed:** `--replace` did not help.
- **Cause:** A sample's key had no version of its URLs, so it found the earlier job.
- **Fix:** The key of a study's sample has each URL's size and `ETag`.
- **Test:** `a_url_that_has_changed_takes_the_place_of_a_samples_only_file_when_told_to`.
- **Cost:** A sheet that release 0.9.0 began and never finished is uploaded again, since its keys differ.
