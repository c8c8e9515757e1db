# A short outage of the bucket made the grid call an intact result lost

- **Found by** an independent check of the store.
- **How it showed:** The bucket was unreachable for 15 s during a fetch. The status said "DATA IS LOST" from then on.
- **Cause:** Any read that broke off marked its object as corrupt, and nothing read it again.
- **Fix:** Only wrong bytes, or a disk that fails to read a file, mark a copy. A marked copy is read again before it is left out of a list, and clearing a mark starts a survey.
- **Test:** `a_read_from_a_bucket_that_breaks_off_is_no_loss`, `a_copy_that_failed_one_read_is_read_again_before_it_is_called_lost`.
- **Cost:** A corrupt copy is read once more in each survey, until it is replaced.
