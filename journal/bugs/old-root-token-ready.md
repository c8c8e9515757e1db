# A coordinator with an old root token said that it was ready, and served no client

- **Found by** reading the fix of [old-root-token-host](old-root-token-host.md).
- **How it showed:** `/healthz` answered 200 and `assay_ready` was 1, while every request with a token got 503.
- **Cause:** Readiness was that of the ledger's log alone.
- **Fix:** `/healthz` answers 503 with the reason, and `assay_ready` is 0. The status says "votes only", since the operator may still go on to install the next host.
- **Test:** `a_coordinator_with_an_old_root_token_neither_accepts_it_nor_locks_the_new_one_out`.
- **Cost:** A new state in `assay cluster status --json`.
