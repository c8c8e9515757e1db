# A full disk did not give up the copies that had moved

- **Found by** reading the fix of [moved-copies-stay](moved-copies-stay.md).
- **How it showed:** In a test, one job's pack could not be rewritten, and no later job's copies were freed.
- **Cause:** The first failure ended the round, and each round began with the same job. Nor did a round begin while the notary lacked copies for which it had no room.
- **Fix:** A round goes on past a failure, so the other jobs make room for the next. It also runs on a notary that is full.
- **Test:** `a_pack_that_cannot_be_rewritten_keeps_no_other_jobs_copies_from_being_given_up`; `a_notary_that_lacks_copies_gives_up_its_surplus_only_if_it_is_full`.
- **Cost:** None.
