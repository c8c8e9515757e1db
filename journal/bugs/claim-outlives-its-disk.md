# A job could be acknowledged on a claim whose room had gone

- **Found by** a reading of the door.
- **How it showed:** In the ledger alone: a disk shrank during an upload, and its job was acknowledged with more room than the store had.
- **Cause:** An upload that had its claim was never looked at again.
- **Fix:** A measure that leaves the store overdrawn takes back the claims of all open uploads, which then ask again.
- **Test:** `no_job_is_acknowledged_on_a_claim_whose_room_has_gone`.
- **Cost:** It needs format 6.
