# A job whose name was 16 hexadecimal digits could not be fetched by it

- **Found by** an independent check of the clients.
- **How it showed:** `job fetch NAME` said that the coordinator had sent another job's receipt.
- **Cause:** The client took the name for an id, and the coordinator did not.
- **Fix:** Such text is an id everywhere, and is refused as a name before the upload.
- **Test:** `a_slip_or_anothers_name_changes_no_job_and_no_job_answers_for_anothers_id`.
- **Cost:** An older job with such a name is found only by its id.
