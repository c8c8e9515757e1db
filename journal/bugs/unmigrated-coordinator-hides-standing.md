# A coordinator that stayed out could not say so, and a deleted result was erased

- **Found by** our own tests, before the release. We brought it in with [running one format](../one-format.md).
- **How it showed:** While a coordinator stayed out with a ledger of its own, a notary erased the result of a job that the others had deleted. The operator could still have chosen that ledger.
- **Cause:** A coordinator answered no notary until it had replayed its log up to a format that it runs. One that stays out replays nothing, so it passed for dead.
- **Fix:** The questions about the coordinator itself are always answered.
- **Test:** `nothing_is_erased_while_a_coordinator_stays_out`.
- **Cost:** None.
