# One folder that could not be read kept a notary from starting

- **Found by** an independent check with a damaged ext4.
- **How it showed:** The notary exited with "Bad message", and named no folder.
- **Cause:** Any error while removing unfinished files stopped the start.
- **Fix:** It logs the job's folder, and goes on. It confirms no copies until the disk is mended.
- **Test:** `one_folder_that_cannot_be_read_keeps_no_other_job_out_of_service`.
- **Cost:** None.
