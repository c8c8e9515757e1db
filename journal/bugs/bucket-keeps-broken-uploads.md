# An interrupted upload left multipart uploads in the bucket

- **Found by** an independent check of the store.
- **How it showed:** After Ctrl-C and `job delete`, multipart uploads of the job's input were still open, and billed.
- **Cause:** A write was aborted only if its source failed, and not if it was dropped.
- **Fix:** Each multipart upload runs in a task of its own, which aborts it when its caller has gone. Our S3 library cannot list them, so each is also noted in the bucket, and a notary aborts those that it finds there when it starts.
- **Test:** `a_write_to_a_bucket_that_is_given_up_is_aborted`; `a_notary_aborts_the_upload_that_its_crash_has_left`.
- **Cost:** Two small requests for each object of over 8 MiB.
