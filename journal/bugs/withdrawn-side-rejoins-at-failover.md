# In a split, a change of leader brought the withdrawn side back for a moment

**Part of this bug is open:** a restart of a withdrawn notary.

- **Found by** an independent check of the fix for [one-way-split](one-way-split.md).
- **How it showed:** The smaller side took uploads for about a second, and saved them among itself. Those jobs waited for the network.
- **Cause:** A new leader lists only the notaries that have come back to it, and one such answer ended the withdrawal.
- **Fix:** A notary takes the other side for gone only once six answers in a row have left it out.
- **What is open:** A notary that restarts serves for about three seconds before it suspects anybody. Waiting for that would delay every start beside a dead notary, for the sake of a restart during a split, and was not built.
- **Test:** `the_other_side_outlasts_a_change_of_leader_but_not_its_own_end`. Expected to fail: `a_notary_that_has_just_started_takes_no_work_before_it_has_heard_the_others`.
- **Cost:** If the winning side dies, the other takes over five seconds later.
