# A bucket that answered 404 for a while was taken to have lost everything

- **Found by** an independent check of the operator's tools.
- **How it showed:** The status said "DATA IS LOST", and after some minutes an acknowledged job failed, though no object had been touched.
- **Cause:** Any 404 meant that the object is missing. A proxy whose server is down answers so too, as does S3 for a bucket that is not there.
- **Fix:** An object is missing only if it is so both before and after a listing that works.
- **Test:** `a_bucket_that_answers_everything_with_404_has_lost_nothing`
- **Cost:** Reading an object from a bucket that it lacks takes three requests.
