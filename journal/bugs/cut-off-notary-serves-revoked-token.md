# A notary that was cut off went on serving a revoked token

- **Found by** an independent check.
- **How it showed:** Half a minute after the revocation, it began new downloads on the token's earlier capability.
- **Cause:** It believed its last list of revoked tokens, however old, and an empty one after a restart.
- **Fix:** It serves a token's downloads only within a lease of hearing that list.
- **Test:** `with_no_majority_a_coordinator_ends_its_public_downloads_and_a_notary_believes_no_token`.
- **Cost:** Downloads stop after 30 s without a majority of the coordinators, where they went on for up to 15 minutes. They can be resumed.
