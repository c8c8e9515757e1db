# A host that missed a new root token locked every client out, and still accepted the old one

- **Found by** an independent check of the operator's tools.
- **How it showed:** All commands failed with "this grid does not know the token", though four coordinators of five knew it.
- **Cause:** Each coordinator judged tokens by its own settings, and clients took its refusal as final.
- **Fix:** Settings carry the hashes of replaced root tokens, and coordinators log them. One that finds its own there answers 503 to every token, so clients move on.
- **Test:** `a_coordinator_with_an_old_root_token_neither_accepts_it_nor_locks_the_new_one_out`; `a_root_token_that_is_replaced_by_hand_is_retired_and_cannot_come_back`.
- **Cost:** While a new root token is being installed, only the hosts that have it serve clients. An earlier root token cannot be used again.
