# A notary that was cut off from the bucket went on taking work

**Part of this bug is open:** the probe is not the writes. It costs only time.

- **Found by** an independent check of the core, under faults.
- **How it showed:** One notary's packets to the bucket were dropped, and every job of 2 s took 75 s. Nothing was lost.
- **Cause:** A notary probed its disk, and not its bucket. What it was given waited for timeouts before it went to another.
- **Fix:** Notaries that share a bucket probe it every second. One that gets no answer for eight rounds withdraws, but only if another says within a second that its own last eight were each answered within a second. It rejoins at its first answer.
  So nobody withdraws in an outage of the bucket itself. Nor does a *shared* line that uploads have filled pass for a cut: it also delays the question to the other notary, or that one's probes.
- **What is open:** An independent check of this fix found two ways in which the probe misleads. It keeps its connection alive, so a firewall that drops only new connections, or full packets, stops the writes and not the probe. Jobs then take a minute or two.
  And if a notary has a slow line of its own to the bucket, whose queue holds over eight seconds, it withdraws although its writes get on, and they are made again. A new connection for each probe would mend half of the first, and make the second likelier.
  Both need the writes' own progress, which the bucket's client does not show, and that was not built.
- **Test:** `a_notary_that_alone_is_cut_off_from_the_bucket_withdraws`; `no_notary_withdraws_from_a_bucket_that_answers_none_or_is_only_slow`. Expected to fail: `a_notary_that_can_open_no_new_connection_to_the_bucket_withdraws`; `a_notary_whose_writes_get_through_does_not_withdraw_for_its_probes`.
  The second shows the withdrawal, but its command no longer makes notaries write. A fix must give it real writes.
- **Cost:** Each such notary sends the bucket one HEAD request a second, which is about a dollar a month at Amazon. One request between notaries is new. The job that meets the cut still loses about ten seconds.
  A bucket that answers a notary's reads and not its writes does not make it withdraw.
