# An interrupted restore's draft is granted to jobs

- **Found by** an independent check of restores and upgrades.
- **How it showed:** Ctrl-C left 92 MB in `notary/restoring`. A job was granted that room, and stood still.
- **Cause:** Only the next restore deletes the draft, and the notary measures it as its own room.
- **Fix:** **Open.** None has been built. A node should delete the draft when it starts.
- **Test:** [`interrupted-restore-stalls-job`](../../tests/known-bugs/interrupted-restore-stalls-job), which is expected to fail.
