# The room followed the last notary's settings, and grew when a job ended

- **Found by** an independent review of the code.
- **How it showed:** In the ledger alone. Notaries with different `input_copies` logged a new capacity every second. A result of many tiny files and a few large ones kept more room than its job had been granted.
- **Cause:** The ledger had one setting for all notaries. A job's end worked its grant out afresh, with a worst case for whole blocks.
- **Fix:** The ledger keeps each notary's setting, and counts the most copies. What a job keeps is capped at what it was granted. A kept input's blocks were granted all along, with its tallies.
- **Test:** `notaries_that_disagree_about_copies_do_not_keep_changing_the_room`; `a_job_keeps_no_more_room_than_it_was_granted`.
- **Cost:** It needs format 6.
