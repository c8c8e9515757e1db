# With `notary_link_mbit`, no notary ever sent another a piece of an output

- **Found by** an independent check that cut connections under load, in 1 run of 12.
- **How it showed:** A job waited "for a notary to run" its last task for over three minutes, in a grid that was well again. Only the backstop would have ended that.
- **Cause:** [Holding the traffic between notaries to the limit](link-limit-ignored.md) gave that uplink a queue, and nothing ran its dispatcher. A request was acknowledged and then never served, on a live connection.
  Workers mostly have the same outputs, and hid this. It takes an output that only a notary holds, as when its worker has left or been convicted, or a notary ran its task. The scheduler never has
  such an output made again for slowness. The cut connections were not the cause: the test has none.
- **Fix:** A runner runs the dispatchers of both its uplinks. There is no other uplink.
- **Test:** `notaries_with_a_limit_send_each_other_outputs_that_no_worker_holds`.
- **Cost:** None. No release had the bug.
