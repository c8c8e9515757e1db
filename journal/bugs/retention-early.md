# A clock that was slow at an election made results expire early

- **Found by** an independent check of clients' histories.
- **How it showed:** The coordinators started 190 s slow, and were put right. Under a period of 200 s, a new result was deleted after 16 s.
- **Cause:** The leader read the date once a term, and results aged from the date of their finalization.
- **Fix:** Ages come from a clock in the ledger (`ledger/clock`), which the leader moves on by its monotonic clock alone. The scheduler is told the date at every turn.
- **Test:** `no_wrong_date_makes_a_result_look_old`, `a_result_is_kept_for_exactly_its_period_whatever_date_it_was_finalized_on`.
  [Its script](../../tests/known-bugs/retention-early) runs in CI.
- **Cost:** A grid with results or uploads logs a tick once a minute, and up to once a second just after one is made. Time without a leader is not counted, so results are kept that much longer. At the upgrade, a grid with no retention period counts its results as new.
