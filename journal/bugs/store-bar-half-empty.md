# The dashboard's bar showed a store of 90% as half full

- **Found by** an independent check of the web pages.
- **How it showed:** With 40 GB kept, 50 granted and 10 free, the bar reached 50%.
- **Cause:** Both of its layers began at the left.
- **Fix:** The lower layer is the sum. A dataset whose data is lost is marked too, as in `dataset list`.
- **Test:** `the_stores_bar_adds_what_is_granted_to_what_is_kept_and_a_garbled_token_is_asked_for_again`.
- **Cost:** None.
