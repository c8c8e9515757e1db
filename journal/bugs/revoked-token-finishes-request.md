# A revoked admin token issued a new one

- **Found by** an independent check of the ledger.
- **How it showed:** The holder sent a request's head, and its body after the revocation.
- **Cause:** The token was checked when the head came, and the command did not name it.
- **Fix:** An [order](late-change.md) names its token, and the ledger checks that again when it applies the order.
- **Test:** `a_token_that_is_revoked_cannot_finish_a_request_that_it_had_begun`.
- **Cost:** About 70 bytes for each command in the log.
