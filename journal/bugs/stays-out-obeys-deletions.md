# Results were erased while the operator could still choose a ledger that had them

- **Found by** an independent check of the operator's tools, by reading.
- **How it showed:** While a coordinator stayed out, the notaries erased what the other ledger deleted. Choosing the first one's ledger then left finalized jobs without files.
- **Cause:** A notary believed whichever coordinator answered, and knew nothing of one that stayed out.
- **Fix:** Before it erases a job, a notary asks every coordinator, and waits while one stays out. For 20 s after its start it also waits for any that is not ready, since its host's coordinator may be about to find that it must stay out.
- **Test:** `nothing_is_erased_while_a_coordinator_stays_out`.
- **Cost:** Deleting frees no space while a coordinator stays out. With a dead coordinator, a round of collection that erases takes a second longer. What an owner deleted before the notary heard of the second ledger [is gone](restore-applies-old-retention.md).
