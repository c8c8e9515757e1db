# While leaders changed quickly, one volunteer who had left put off every full audit

- **Found by** an independent check of the fix that has a new leader wait for its predecessor's accounts.
- **How it showed:** No auditor was drawn in 525 s of terms of 20 s.
- **Cause:** Each leader handed the missing accounts on, and the next waited its whole 30 s for them.
- **Fix:** The note says how much of each wait is left.
- **Test:** `accounts_that_have_left_put_off_the_draws_only_once_however_often_the_leader_changes`
- **Cost:** A small grid logs a note each second while it waits for an account.
