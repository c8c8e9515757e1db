# No job was acknowledged if confirming its input took over 7 s

- **Found by** an independent check of the fix for [old-acknowledgement](old-acknowledgement.md).
- **How it showed:** With a bucket that takes 8 s to list, every submission failed. With a notary dead and slow lines, `job add` stalled for ten minutes.
- **Cause:** The confirmation, with the copies that it makes, ran within the client's request. It was dropped with that, and each retry began from nothing.
- **Fix:** It runs on in the notary, and a retry joins it. The coordinator says that it is still under way, and the client then asks again.
- **Test:** `a_slow_confirmation_outlasts_its_askers_and_only_its_outcome_is_kept_for_a_moment`, `a_client_waits_for_a_slow_confirmation_of_its_input`
- **Cost:** The outcome of a confirmation that took over 3 s is believed for 8 s more.
