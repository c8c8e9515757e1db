# Ten minutes of a bucket's maintenance page failed a job, and erased its input

- **Found by** an independent check of suspected losses.
- **How it showed:** A proxy answered every request with an HTML page and status 200. The status said "DATA IS LOST", the job failed after about ten minutes, and its sound input was then erased. With status 503 the job waited.
- **Cause:** Any reply with other bytes was a corrupt copy, and a bucket has only one copy. The page also passed for a working bucket, and for a damaged `FORMAT` file, which a starting notary would overwrite.
- **Fix:** An object is missing only if a listing lacks it or the bucket says `NoSuchKey`, and damaged only if the reply has the listed size and `FORMAT` has a stamp's. See the [rule](../bucket-evidence.md).
- **Test:** `a_page_is_no_damaged_object_even_if_it_is_as_long`; `an_object_that_is_listed_is_missing_only_at_the_buckets_own_word`; `a_page_is_no_damaged_stamp`.
- **Cost:** Two more requests after a read that fails its hash.
