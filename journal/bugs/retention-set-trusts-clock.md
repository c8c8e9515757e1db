# Lengthening the retention period under a fast clock deleted results

- **Found by** an independent check of the ledger.
- **How it showed:** With the leader 190 s ahead, `retention set 200s` deleted a result of 20 s.
- **Cause:** The command replaced the retention clock with the date of the coordinator that took it.
- **Fix:** It sets only the period. [The ledger's clock](retention-early.md) runs with or without one, and the ledger itself counts the results that are older already.
- **Test:** `no_wrong_date_makes_a_result_look_old`.
- **Cost:** None of its own.
