# A whole restore makes an unpublished result public again

- **Found by** an independent check of the operator's tools in 0.6.0.
- **How it showed:** A result that had been unpublished since the backup had its public page again.
- **Cause:** The restored ledger has the publication.
- **Fix:** **Open.** We built one and undid it. [The list of revocations](../revocations.md) named each result that a coordinator had seen unpublished. An independent attack showed that a host which had missed a second publication then unpublished the result, which expired. Revocations can be united from any lists, since none is ever undone. Publications need an order, so each entry would have to carry its place in the log.
- **Test:** [`restore-publishes-again`](../../tests/known-bugs/restore-publishes-again), which is expected to fail.
