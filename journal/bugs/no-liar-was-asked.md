# A test of hostile holders reached none of them

- **Found by** that test, once, on a very busy machine.
- **How it showed:** "no liar was asked for a part, so nothing was tested". The root was right.
- **Cause:** It left to chance whether a reader asks one of its four liars.
- **Fix:** It runs up to six jobs, until one has reached a liar, and checks each root. That makes the failure unlikely, and does not force the order.
- **Test:** `holders_that_withhold_corrupt_stall_or_slowly_send_parts_cost_only_time`.
