# A notary does not use a disk that was grown under it for its runs

- **Found by** an independent attack on [the rule for runs without room](../notary-runs-without-room.md).
- **How it showed:** A job waited for room after a lie. The disks were grown from 100 MB to 1 GB, and it went on waiting. After a restart of the notaries it ended in 8 s. A pipeline whose scratch files fitted only the grown disk failed.
- **Cause:** A notary read the limit for its runs once, as it started.
- **Fix:** It reads the disk's size every second, raises the limit, and tells the leader. A disk that shrinks keeps its limit, since each write is also checked against the free room.
- **Test:** [`grown-disk-needs-restart`](../../tests/known-bugs/grown-disk-needs-restart), with such a pipeline.
- **Cost:** One more `statvfs` a second.
