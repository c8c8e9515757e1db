# Each write that a fast bucket lost held its job up for longer than the last

- **Found by** an independent check of the fix of [slow-bucket-small-writes](slow-bucket-small-writes.md), which caused it.
- **How it showed:** One write in 30 was taken and never answered. The waits were 30 s, then 120 s, and would have reached ten minutes.
- **Cause:** A write that was cut counted as a sign of a slow line, and its own wait included the last allowance.
- **Fix:** It counts only for as long as the writes that are under way would take at 16 KiB a second.
- **Test:** `a_lost_write_does_not_lengthen_the_wait_for_the_next`.
- **Cost:** While megabytes are under way, as in a large upload, a lost write still looks like a slow line, which took [a further fix](lost-large-writes.md).
