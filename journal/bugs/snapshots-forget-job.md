# A grid whose coordinators start from old snapshots forgets a finalized job and takes new ones, though the notaries know better (open)

- **Found by:** an independent check of 0.9.0's known issues.
- **How it showed:** Two of three coordinators were put back to snapshots, and the third had been down. The grid said "no such job" of a result that every notary had, and took new jobs at once.
- **Cause:** A cold start asks only the coordinators.
- **Fix:** none has been tried yet. This is the proposal. Notaries record the latest position of the ledger that they have seen, and a cold start behind it waits for the operator. If every disk goes back, no fix exists: that looks like an earlier power cut.
- **Test:** `snapshots_forget_job`, which is expected to fail.
