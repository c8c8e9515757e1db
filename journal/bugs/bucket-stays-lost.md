# A job that was put back into the bucket was called lost for up to an hour more

- **Found by** an independent check of the runbook's steps for lost data.
- **How it showed:** The job could be fetched, and the status still said "DATA IS LOST".
- **Cause:** Notaries that share a bucket do not tell each other what they have stored, so the others looked again only at their next round of repair.
- **Fix:** With a bucket, each round of collection looks at the lost jobs, and starts a round of repair if one is whole again.
- **Test:** `a_job_that_is_put_back_into_the_bucket_is_no_longer_called_lost`.
- **Cost:** Each notary lists each lost job every 15 s, until that is restored or deleted.
