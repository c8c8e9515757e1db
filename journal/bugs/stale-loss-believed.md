# A part that had been sent again was still called lost, and `job close` waited in silence

- **Found by** reading the fix of [slow-confirmation-never-ends](slow-confirmation-never-ends.md).
- **How it showed:** With a slow bucket, `job add` was refused for a lost part that it had just sent again. And `job close` said nothing while the bucket did not answer.
- **Cause:** The outcome of a slow confirmation is kept for 8 s, for the next request. A notary waits minutes for a silent bucket.
- **Fix:** Before a notary repeats that a part is lost, it looks for that one part again, for up to 3 s. `job close` says after 8 s what it waits for.
- **Test:** `a_slow_confirmation_is_announced_and_calls_no_part_lost_that_was_sent_again`.
- **Cost:** One more request before a loss is reported.
