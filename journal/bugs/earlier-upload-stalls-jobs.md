# An upload that came first keeps a job with a large result waiting

**This bug is open.**

- **Found by** trying [upload-still-stalls-jobs](upload-still-stalls-jobs.md) in the other order.
- **How it showed:** An open upload held most of a notary's room. A job with a result of 105 MB was then acknowledged, and ended only once the upload was deleted.
- **Cause:** An upload stops taking room that a job has declared, but gives none back. By reading, a job also waits if it needs over three quarters of the room, or if it is a k-mer job, which declares nothing, and needs over a fifth. A notary that no client sends parts to learns of a new job up to 15 s late.
- **Fix:** None was built. The grid would have to delete the upload, and tell its owner. That must not be open to any job that writes much, or follow from a disk that something else has filled: a piped upload cannot be sent again, and one that a restore reopened may hold a result. Refusing the job instead needs the notaries' free room in the ledger.
- **Test:** [earlier-upload-stalls-jobs](../../tests/known-bugs/earlier-upload-stalls-jobs), which is expected to fail.
