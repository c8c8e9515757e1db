# An upload still keeps a job waiting whose result needs over a fifth of the room

**This bug is open.**

- **Found by** an independent check of the fix for [upload-fills-disks](upload-fills-disks.md).
- **How it showed:** With 314 MB free, a job with a result of 84 MB was acknowledged. Another user's upload left 80 MB, and the job ended only once that was deleted.
- **Cause:** The room that input must leave follows from the input alone, and not from what acknowledged jobs will write.
- **Fix:** None yet, beyond that fifth. Keep room for running jobs' declared outputs too, or have an open upload give way to a job that waits.
- **Test:** [upload-still-stalls-jobs](../../tests/known-bugs/upload-still-stalls-jobs), which is expected to fail.
