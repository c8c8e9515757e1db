# An object that a bucket listed, but had lost, kept its job waiting for ever

- **Found by** an independent attack on our fix of [maintenance pages](maintenance-page-fails-job.md). No release had it.
- **How it showed:** Every read gave `NoSuchKey`. The job waited, and nothing told of a loss.
- **Cause:** We had let a listing overrule any 404. But a bucket's index can outlive its data.
- **Fix:** S3's own `NoSuchKey`, twice around a listing that works, is a positive answer. A proxy's 404 has no such code.
- **Test:** `an_object_that_is_listed_is_missing_only_at_the_buckets_own_word`.
- **Cost:** A server that says `NoSuchKey` during an outage of its own is believed, as it was before.
