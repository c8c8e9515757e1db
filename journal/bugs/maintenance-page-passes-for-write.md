# A maintenance page with an ETag passed for a write

- **Found by** an independent check of suspected losses.
- **How it showed:** A proxy answered a job's last `PUT` with a static page. The job was finalized, and its listing had never been stored.
- **Cause:** Every other file of a result is counted after it was written. The listing is written after that count. A move to a bucket trusted its writes likewise, and then deleted the disk's copy.
- **Fix:** The listing, the finalization record and each object of a move are read back. See the [rule](../bucket-evidence.md).
- **Test:** `a_results_listing_and_a_move_to_the_bucket_are_read_back`.
- **Cost:** One more read for each job. A move to a bucket downloads all that it uploads.
