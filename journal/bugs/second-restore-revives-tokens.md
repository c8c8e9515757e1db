# Restoring an older backup and then a newer one revived a revoked token

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** A token was made between two backups, and revoked after both. It worked again once both had been restored in turn.
- **Cause:** The list of [revocations](../revocations.md) was made again from the first restored ledger, which did not know that token. Two more of the kind were read in the code: `restore --this-host` set the list aside, and workers were admitted before it had been logged again.
- **Fix:** Only a pardon takes anybody off the list. Every restore leaves it in place, and workers wait for it as clients do.
- **Test:** `a_token_stays_revoked_through_the_restore_of_a_ledger_that_does_not_know_it`; `one_host_is_restored_without_its_damaged_ledger_and_keeps_its_list_of_revocations`; `no_worker_is_admitted_until_the_revocations_from_before_a_restore_are_logged`.
- **Cost:** The list never shrinks. It takes 67 bytes for each revocation.
