# A date that was a week ahead for one minute discarded open uploads

- **Found by** reading the code, and shown by an independent check of the ledger.
- **How it showed:** The leader's date jumped eight days, and an upload of ten minutes was gone.
- **Cause:** The leader compared its date with that of the opening.
- **Fix:** The ledger decides which uploads are due, by [its own clock](retention-early.md).
- **Test:** `an_upload_expires_a_week_after_its_last_activity`, in which the upload is dated 1970, and `no_wrong_date_makes_a_result_look_old`, which has an upload open while the date is 100 days ahead.
- **Cost:** None of its own.
