# An outage of three notaries of six failed a job in which a mapper had lied

- **Found by** an independent check of the core.
- **How it showed:** The job failed with "its finding was refused", though its input was whole and the notaries came back.
- **Cause:** A notary that could not read the false table signed that it did not know what had changed. The ledger refused that, and each refusal counted against the job.
- **Fix:** It acknowledges nothing while that table is out of reach, so the job waits.
- **Test:** `a_replacement_waits_while_the_table_that_it_replaces_is_out_of_reach`
- **Cost:** None.
