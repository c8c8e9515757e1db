# Giving `--quality-offset`, as advised, counted a sheet's earlier samples again

- **Found by** an independent check of this release's fixes.
- **How it showed:** Each got a second job with the same name and root.
- **Cause:** A sample's key had all the parameters, in which no offset and 33 differ.
- **Fix:** The key takes them as one, and a sample that has a job is compared under that job's.
- **Test:** `saying_that_qualities_are_phred_33_counts_no_sample_again`.
- **Cost:** A sample whose upload was left open under the other spelling is refused until that upload is deleted.
