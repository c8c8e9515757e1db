# A revocation just before a restore was lost, with every disk intact

- **Found by** an independent check.
- **How it showed:** A token was revoked at a follower, the hosts were stopped within 2 s, and the grid was restored. The token worked again.
- **Cause:** An order is confirmed once the leader has applied it. The follower looked at its own older ledger, found nothing new, and saved nothing.
- **Fix:** It reads the ledger through the leader first, and a revocation waits for a majority's lists.
- **Test:** `a_withdrawal_fails_until_a_majority_has_recorded_it_for_a_restore`.
- **Cost:** One more round trip, and the lists' syncs.
