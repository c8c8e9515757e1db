# A client of 0.8.0 took an honest receipt for a forgery

- **Found by** an independent check, before release 0.9.0.
- **How it showed:** Fetching or querying a count with `--min-count 1` said "its signature does not match its contents".
- **Cause:** That client drops the fingerprints of a receipt of format 4, and checks the signature before the format.
- **Fix:** A coordinator refuses such a receipt to such a client, and tells it to upgrade.
- **Test:** `a_client_of_0_8_0_gets_a_receipt_that_it_can_check_or_is_told_to_upgrade`.
