# In a split, a change of leader brought the withdrawn side back for a moment

- **Found by** an independent check of the fix for [one-way-split](one-way-split.md).
- **How it showed:** The smaller side took uploads for about a second, and saved them among itself. Those jobs waited for the network.
- **Cause:** A new leader lists only the notaries that have come back to it, and one such answer ended the withdrawal.
- **Fix:** A notary takes the other side for gone only once six answers in a row have left it out.
- **A restart did the same,** for the three seconds before the notary suspected anybody. An upload now waits until most notaries have answered this one, or the coordinators have said that the silent ones are not at work.
  Starting as withdrawn would have delayed every start beside a dead notary.
- **Test:** `the_other_side_outlasts_a_change_of_leader_but_not_its_own_end`; `a_notary_that_has_just_started_takes_no_work_before_it_has_heard_the_others`.
- **Cost:** If the winning side dies, the other takes over five seconds later. A notary that starts while most are dead holds uploads for about four seconds.
