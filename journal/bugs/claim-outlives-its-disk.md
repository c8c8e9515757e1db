# A job could be acknowledged on a claim whose room had gone

- **Found by** a reading of the door.
- **How it showed:** In the ledger alone: a disk shrank during an upload, and its job was acknowledged with more room than the store had.
- **Cause:** An upload that had its claim was never looked at again.
- **Fix:** While the store is overdrawn, an upload that is closed asks for its room afresh. Our first fix took back every claim at the measure, which would have ended an import for a disk that was full for a moment.
- **Test:** `no_job_is_acknowledged_on_a_claim_whose_room_has_gone`.
- **Cost:** It needs format 6.
