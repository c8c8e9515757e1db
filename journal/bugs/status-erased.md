# A submitter erased others' failed jobs and their keys

- **Found by** reading the code, and shown by an independent check of the ledger.
- **How it showed:** After 10,000 cancelled jobs of Eve's, Ada's cancelled job was unknown, and her key made a second job.
- **Cause:** All owners shared one queue of statuses.
- **Fix:** Beyond 10,000, a status takes the place of its own owner's oldest. Every owner keeps 1,000.
- **Test:** `no_submitter_pushes_out_anothers_status_also_one_from_format_2`.
- **Cost:** Up to 1,000 more statuses for each submitter, of a few kilobytes each.
