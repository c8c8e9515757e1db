# An input of few parts deadlocks its job

- **Found by** an independent check of the store's room.
- **How it showed:** One part of 51 MB lay on two of three disks of 75 MB. They filled before the result was stored.
- **Cause:** The ledger spreads an input's two copies evenly over the three disks.
- **Fix:** The ledger leaves a margin for uneven hashing, which follows from the sizes of the parts. That job is refused. See [the rule](../real-room.md).
- **Test:** `a_claim_fits_however_unequal_the_sites_and_however_few_the_parts`.
- **Cost:** The refusal comes with the part, and not before the upload. It needs format 6.
