# A held-up `job delete` discarded an upload to which a `job add` had since begun

- **Found by** reading the fix of [late-delete-discards-source](late-delete-discards-source.md).
- **How it showed:** The deletion took effect, and the add then failed.
- **Cause:** The ledger heard of an add only at its end, or every ten minutes.
- **Fix:** An add's first request is logged, and overtakes the deletion.
- **Test:** `a_late_deletion_discards_no_upload_to_which_a_source_has_begun_to_add`
- **Cost:** One entry in the log for each `GET /v1/uploads/{id}/sources`.
