# A dataset that was given twice was told to use `--allow-repeats`, and then refused

- **Found by** an independent check of the clients.
- **How it showed:** As the title says, for k-mers.
- **Cause:** The client's check of repeated files came before the ledger's of repeated datasets.
- **Fix:** The client refuses a repeated dataset first, without that advice.
- **Test:** `a_submission_that_is_wrongly_put_is_refused_with_its_cause`.
- **Cost:** None.
