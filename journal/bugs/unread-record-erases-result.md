# A finalization record that could not be read let its result be erased

- **Found by** an independent check of suspected losses.
- **How it showed:** The ledger went back to when an upload was open, and that was closed with other reads. The first result's record had a flipped bit, or its listing got an error page. When the operator chose the newer ledger, that result was gone.
- **Cause:** Unreadable records were skipped, so the job seemed to have no older result. Taking a store in dropped them too, and then deleted the store.
- **Fix:** Records guard by their names. A damaged one goes with its store, and keeps that from being deleted. See the [rule](../deleting-after-a-restore.md).
- **Test:** `a_damaged_record_guards_its_result_too`; `a_damaged_record_goes_with_its_store_and_keeps_that_from_being_deleted`.
- **Cost:** None.
