# Small jobs could keep a large one at the door for ever

- **Found by** its authors, who listed it as a limit.
- **How it showed:** In the ledger alone, 48 overlapping uploads of 200 MB were admitted to a store of 700 MB, while one of 600 MB waited.
- **Cause:** Room went to whoever asked while there was enough, and there never was for the large one.
- **Fix:** Nobody is admitted who would delay the upload that has waited longest. See [the queue](../door-queue.md).
- **Test:** `a_stream_of_small_uploads_does_not_keep_a_large_one_out`, which also shows the bug in format 5.
- **Cost:** Room lies idle while it is gathered. It needs format 6.
