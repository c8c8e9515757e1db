# The status said "all its copies" with no majority

- **Found by** an independent check of 0.8.0.
- **How it showed:** Two of three coordinators were down, and no notary was ready. The status still said "Every object has all its copies."
- **Cause:** Each notary repeated what it had last confirmed, by a ledger that it could no longer reach.
- **Fix:** The status confirms the copies only while a coordinator and every notary are ready.
- **Test:** `the_status_confirms_no_copies_without_a_majority`.
- **Cost:** None.
