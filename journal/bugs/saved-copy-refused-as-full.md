# A job waited for room for a result that was saved already

- **Found by** an independent check of the fixes for full disks.
- **How it showed:** after a save had missed its quorum, the notaries that held the object refused it as full.
- **Cause:** a write claimed room even if a good copy was there.
- **Fix:** without room, a good and synced copy of the right length is an acknowledgement.
- **Test:** `a_full_disk_acknowledges_what_it_holds_already_and_nothing_else`.
- **Cost:** none.
