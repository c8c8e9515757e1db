# A restore revived the capability of a revoked token

- **Found by** an independent check.
- **How it showed:** A token was made after the backup, and revoked. After a whole restore, notaries took its capability for the rest of its 15 minutes.
- **Cause:** They were told only of the revoked tokens that the ledger knew.
- **Fix:** They are told of those in the coordinators' lists too.
- **Test:** `a_restore_revives_no_capability_of_a_token_that_it_has_forgotten`.
- **Cost:** None.
