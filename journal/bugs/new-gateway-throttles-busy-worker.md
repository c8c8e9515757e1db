# A new gateway read a busy worker's answers too slowly

- **Found by** an independent search for stalls, once.
- **How it showed:** After a change of leader with thousands of attempts open, notaries ran 2,065 tasks. We did not repeat that run.
- **Cause:** Probably this: a worker earns messages with each assignment, but only at the gateway that sent it. Another read 50 a second, after the first 2,000.
- **Fix:** Each signed attempt in an inventory earns the same, once.
- **Test:** `answers_to_attempts_from_another_gateway_do_not_wait_but_listing_them_again_earns_nothing`.
- **Cost:** A hostile worker can earn for each attempt at every gateway, and again after staying away until its bucket is full.
