# A sample was named after a bucket's pattern, and not after its object

- **Found by** an independent check of the clients.
- **How it showed:** A pipeline with samples was given `'s3://b/ann*'`. The signed result had a sample `ann*`, and so another root than the files give.
- **Cause:** The client listed patterns only in a sheet's cells.
- **Fix:** It lists them whenever the job has samples. A pattern of several objects, which was refused, now makes a sample of each.
- **Test:** `each_object_that_a_pattern_matches_is_a_sample_with_its_own_name`.
- **Cost:** One more request for each pattern.
