# After a restart, notaries barred honest PCs as over their cap

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** A coordinator restarted while pieces passed through a notary. Up to 7 PCs of 8 were barred for the rest of the job, which took over 400 s where 39 are usual.
- **Cause:** The leader answered a notary's count with a stop if it did not know the worker, as before that worker's inventory.
- **Fix:** The ledger says whose worker it is. Its bytes are counted at once, and it is stopped only if its account is over the cap, it is not admitted, or the job has ended. [The cap itself](honest-pipeline-spends-its-caps.md) was mended later.
- **Test:** `a_worker_whose_inventory_has_yet_to_come_is_not_taken_to_be_over_its_cap`.
- **Cost:** None.
