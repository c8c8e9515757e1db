# Hundreds of small shards were never saved to a bucket behind a slow line

- **Found by** an independent check of the fix of [slow-bucket](slow-bucket.md), which had left it.
- **How it showed:** At 8 Mbit/s, 311 MB were sent for a result of 60 MB, and 18 of its 250 shards were saved in five minutes.
- **Cause:** A write that fits in the buffers shows no progress, so it kept the deadline of 30 s. All shared the line, passed that together, and began again.
- **Fix:** Every write is also given three times as long as the slowest recent one took, whether that was answered or cut. So one write is cut, and the rest go on.
- **Test:** `many_short_writes_that_share_a_slow_line_are_not_cut`.
- **Cost:** If a bucket takes writes and answers none, each is waited for longer and longer, up to ten and a half minutes, so that outage is named later.
