# Jobs stay slow after a minute of overloaded notaries

- **Found by** an independent check of jobs under load.
- **How it showed:** Half a minute after the notaries had recovered, a job of 5 to 9 s took 39 s or more, and three accounts of 24 did half of the tasks.
- **Cause:** Workers that were late during the outage get probation, which nothing lifts. Small tasks then go to the few trusted workers, whatever their uplinks owe.
- **Fix:** Each delay that an account is blamed for is kept with its time and its possible excuse. The blames of the last minute are lifted while a notary is silent, while none takes work, and while most accounts have been blamed within that minute. The first to report an outage are excused once others confirm it.
- **Test:** `notaries_that_all_but_stand_still_for_a_minute_leave_nobody_on_probation` and `a_notary_that_falls_silent_excuses_the_delays_just_before_and_no_earlier_ones`, in the simulator; `the_first_to_claim_an_outage_is_excused_once_another_confirms_it`.
- **Cost:** A staller is excused with the rest, and can then cause one more delay. Probation does nothing while most accounts are hostile.
