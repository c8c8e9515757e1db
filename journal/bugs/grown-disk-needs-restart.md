# A notary does not use a disk that was grown under it for its runs

- **Found by** an independent attack on [the rule for runs without room](../notary-runs-without-room.md).
- **How it showed:** A job waited for room after a lie. The disks were grown from 100 MB to 1 GB, and it went on waiting. After a restart of the notaries it ended in 8 s.
- **Cause:** A notary reads the limit for its runs once, as it starts.
- **Fix:** **Open,** with no attempt. Restart the notary.
- **Test:** None in the project yet.
- **Cost:** None yet.
