# A stranger who signed up under a name first got its real owner suspended

- **Found by** reading the code, and shown by an independent check of the grid's edges.
- **How it showed:** A stranger asked for `Ada`. `invitation create Ada` joined that account without a word, and the stranger's lie suspended the real Ada.
- **Cause:** An invitation went to any account that had the name.
- **Fix:** The ledger records which accounts were asked for, and refuses them without `--existing` until the applicant's invitation is revoked.
- **Test:** `nobody_is_invited_to_an_applicants_account_by_accident`.
- **Cost:** An older ledger does not say which accounts those are. If it has approved any request, every account whose first invitation never expires needs the flag.
