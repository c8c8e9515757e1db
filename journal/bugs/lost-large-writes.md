# Large writes whose answers a bucket had lost were waited for long after it was well again

- **Found by** an independent check of the fix of [bucket-loses-some-writes](bucket-loses-some-writes.md), which had left it. The fix of [slow-bucket-small-writes](slow-bucket-small-writes.md) caused it.
- **How it showed:** A gateway took large writes and answered none for 160 s. Each was waited for 222 s, and the upload had not ended 100 s after the outage. With more under way it would have been ten and a half minutes.
- **Cause:** Writes that lie in the buffers of a slow line are as silent as writes that are lost. The first must not be cut and the second must be, and one timeout had to decide between them.
- **Fix:** Nothing decides. A write that has been silent for 30 s is left open, and sent a second time, and the first success counts. One such spare is under way at a time, and one that fails is followed by the next only 30 s after it began.
  None is sent while answers come that took about as long. The socket's own count of delivered bytes would not have done, since a proxy or a gateway may have the buffers.
- **Test:** `large_writes_whose_answers_are_lost_are_sent_again_before_they_are_cut`; `spare_writes_add_little_to_a_line_that_is_full`.
- **Cost:** A line that is full carries up to one needless write every 30 s. While a bucket answers reads and no writes, the notary's log says so after a minute. But the notary stays ready, and a job's status names the outage only once its writes have been cut, which can still take ten minutes.
