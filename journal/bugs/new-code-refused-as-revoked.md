# After a revocation, a valid new code was refused as revoked for ever

- **Found by** an independent check of the grid's edges.
- **How it showed:** Ada signed up again, and her PC refused the new code, also after reinstalling.
- **Cause:** Each request gives a new account, a key keeps its first account, and the worker kept its key.
- **Fix:** The coordinator says that the key is another account's, and the worker then makes a new one. A worker that is suspended still keeps its account whatever code it is given.
- **Test:** `a_pc_whose_code_was_revoked_joins_with_a_code_for_a_new_account`.
- **Cost:** None.
