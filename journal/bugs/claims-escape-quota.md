# A submitter's jobs together can claim more room than their quota

- **Found by** reading the documents' limits.
- **How it showed:** Under a quota of 10 MB, two jobs that each claimed 6 MB were acknowledged.
- **Cause:** A quota counts stored bytes, and not claims.
- **Fix:** **Open.** None has been tried. Estimated claims err on the high side, so counting them would refuse jobs that fit.
- **Test:** `a_submitter_cannot_claim_more_room_than_their_quota`, which is expected to fail.
