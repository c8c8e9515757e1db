# One host's backup from a history that had been given up replaced the others' ledger

- **Found by** an independent check of the operator's tools.
- **How it showed:** The grid was restored to Monday and went on. Later one host was restored from Tuesday's backup. At the next cold start its log looked newest, and a finalized job was gone.
- **Cause:** Terms roll back with a whole restore, so an abandoned log can have the higher term. A member that had found itself forked forgot that when it restarted.
- **Fix:** Each member keeps the first index of every term that it has applied, and reports it. A recovery's candidate must have all that any of the members has applied. A member that a majority or a leader's admission contradicts writes the file `FORKED`, stays out across restarts, and counts as an empty disk. With no majority on either side all wait, and the status names both.
- **Test:** `a_backup_of_an_abandoned_history_never_replaces_the_majoritys`; `two_histories_of_which_neither_has_a_majority_wait_for_the_operator`; `a_disk_of_another_history_never_wins`.
  [Its script](../../tests/known-bugs/abandoned-backup-wins) runs in CI.
- **Cost:** Reports and requests for votes carry a few bytes for each of the last 4,096 terms. Histories are told apart by their terms, which [a later fix](histories-look-alike.md) draws from many more.
