# A replaced root token's uploads and downloads went on for 15 minutes

- **Found by** an independent reading of the code, and then shown by our test.
- **How it showed:** After a rotation, a notary still took a capability of the old root token, if that had issued no other token.
- **Cause:** Notaries are told the ids of void tokens, and the old root's id was known only from the tokens that it had issued.
- **Fix:** The root token's capabilities name it by the hash under which the settings list it once it is replaced.
- **Test:** `replacing_a_root_token_that_has_issued_no_other_ends_its_transfers`.
- **Cost:** None.
