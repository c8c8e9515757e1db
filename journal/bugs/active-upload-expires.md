# An upload was deleted a week after it was opened, while it was in use

- **Found by** an independent check of clients' histories.
- **How it showed:** A source was saved five minutes before the week ended. Fifteen minutes later the upload was gone.
- **Cause:** The ledger knew only when an upload was opened.
- **Fix:** The week begins again when the upload is opened again, or gets parts, a finished source or a capability.
- **Test:** `an_upload_expires_a_week_after_its_last_activity`, `an_upload_is_kept_while_it_gets_capabilities_and_for_a_week_more`.
- **Cost:** An upload in use adds an entry to the log every ten minutes at most. One that is left stays half an hour longer.
