# A notary that found its copies gone told nobody

- **Found by** an independent check of the store.
- **How it showed:** A byte of a pack rotted, or the store's folder was emptied. The notary noticed, and the status still said that every object had all its copies, for up to an hour.
- **Cause:** Skipped bytes in a pack, a missing stamp and a read that missed started no survey.
- **Fix:** Each now does, and takes back the notary's confirmation until that survey has ended. So does a pack whose file has changed under its index, and a store's folder that was replaced.
- **Test:** `a_loss_that_a_read_finds_is_repaired_at_once`, `a_notary_whose_store_is_emptied_under_it_no_longer_claims_its_share`.
- **Cost:** Two more `stat` calls for each batch of a pack's operations.
