# A whole restore makes an unpublished result public again

- **Found by** an independent check of the operator's tools in 0.6.0.
- **How it showed:** A result that had been unpublished since the backup had its public page again.
- **Cause:** The restored ledger has the publication.
- **Fix:** Each coordinator lists it with [the number of its publications](../standings.md), and the restored ledger hides it. It neither expires nor can be deleted until somebody unpublishes it again.
  We had undone a first fix, which had no such number and unpublished the result: a host that had missed a second publication let it expire.
- **Test:** [`restore-publishes-again`](../../tests/known-bugs/restore-publishes-again); `a_restore_keeps_a_result_private_and_an_old_list_undoes_no_publication_or_pardon`; `a_result_that_a_list_has_hidden_is_kept_until_somebody_unpublishes_it`.
- **Cost:** A command and a table in format 6. Publishing and unpublishing each sync a small file.
