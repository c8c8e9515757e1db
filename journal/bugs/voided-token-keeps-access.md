# A token that a new root token had voided still reached the notaries

- **Found by** an independent check of the operator's tools in 0.6.0.
- **How it showed:** Its capability worked after the rotation, for up to 15 minutes.
- **Cause:** Notaries were told only of tokens that had been revoked one by one.
- **Fix:** They are also told of those that an earlier root token issued, and of those root tokens. A coordinator with old settings does not answer.
- **Test:** `a_new_root_token_ends_the_capabilities_that_earlier_tokens_got`.
- **Cost:** The ledger does not know the id of a root token that issued no other, so its capabilities last their 15 minutes.
