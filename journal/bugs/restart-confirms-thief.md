# A worker that a thief misled just before a restart, or while the other coordinators were silent, stayed with the thief

- **Found by** an independent check of the fix for [replaced-hosts-take-workers-back](replaced-hosts-take-workers-back.md).
- **How it showed:** After the stolen host was replaced, the worker dialled only the thief, though the other coordinators answered.
- **Cause:** The worker believed a roster that nobody had contradicted, since that is how a grid looks whose hosts have been retired. One coordinator says that two have left, and later those two deny it:
  the worker had no way to tell whether the one or the two were stolen.
- **Fix:** It has one now. The operator's folder holds every host's key, so `replace-host` and `remove-drained` sign a revocation with the key that leaves, and the roster carries it. The thief of one host cannot sign that for another.
  A worker's trusted coordinators change only by their majority, or by such a revocation. Silence and restarts change nothing.
- **What cannot be fixed:** A thief who has most of the keys that the worker still trusts can say all that the operator can.
- **Test:** [restart-confirms-thief](../../tests/known-bugs/restart-confirms-thief); `a_thief_who_speaks_while_the_other_coordinators_are_silent_does_not_keep_the_worker`; `only_a_coordinators_own_key_revokes_it`;
  `one_coordinator_that_stays_keeps_new_workers_from_the_thief_of_another`;
  `the_roster_that_0_3_0_saved_is_still_read`. `replaced_hosts_do_not_take_back_a_worker_that_knows_their_successors` now rests on the revocations.
- **Cost:** A field in protocol 7's roster and in the settings, of about 200 bytes for each coordinator that has left. Release 0.3.0 signed no revocations. So if it retired half or more of an invitation's coordinators, a worker
  that first joins with that invitation goes on trusting them, and asks them every five minutes. It works as before, but their thief could take it. A new invitation ends that.
