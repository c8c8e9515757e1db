# Revoking a token stopped nothing that was under way

- **Found by** reading the threat model.
- **How it showed:** A part kept its connection and scratch space for up to 12 hours, an import its slot, and a capability was good for another 15 minutes. The token's jobs had to be cancelled one by one.
- **Cause:** A notary looked at a capability once, and that named no token.
- **Fix:** A capability has its token's id. Notaries ask for the revoked tokens every 2 s, refuse those, and cut their requests. Jobs belong to a name, and a new token inherits them, so they end only with `--cancel-jobs`.
- **Test:** `revoking_a_token_ends_its_transfers_and_on_request_its_jobs`
- **Cost:** One read of the ledger for each notary every 2 s.
