# An upload that came first keeps a job with a large result waiting

This part stayed open until [grants](../grants.md) replaced the fixes above. The job is now refused, or fails and keeps its input. The upload keeps its parts.

- **Found by** trying [upload-still-stalls-jobs](upload-still-stalls-jobs.md) in the other order.
- **How it showed:** An open upload held most of a notary's room. A job with a result of 105 MB was then acknowledged, and ended only once the upload was deleted.
- **Cause:** An upload stops taking room that a job has declared, but gives none back. By reading, a job also waits if it needs over three quarters of the room, or if it is a k-mer job, which declares nothing, and needs over a fifth. A notary that no client sends parts to learns of a new job up to 15 s late.
- **Tried, and undone:** A job that was refused room, and finished nothing for ten minutes, failed with the reason if the uploads' room would have helped it. That ended the wait, but deleted an acknowledged job's input, which a pipe cannot send again.
  A disk that another program had filled could then fail jobs, and so could any token with a large upload. Waiting does less harm. What stays is that `job explain` says how much the uploads hold, and how to make room.
- **Fix:** No other was built. The grid would have to delete the upload, and tell its owner. That must not be open to any job that writes much, or follow from a disk that something else has filled: a piped upload cannot be sent again, and one that a restore reopened may hold a result. Refusing the job instead needs the notaries' free room in the ledger.
- **Why no refusal will do:** At its acknowledgement, all that is known of a result is its declared bound. The test's job that fits declares 168 MB beside 160 MB of room, and writes 105. Had it written what it declared, nothing
  would have told the two apart. So the grid must refuse a job that fits, drop parts that it has signed for, or let a job wait. It waits.
- **Test:** [earlier-upload-stalls-jobs](../../tests/known-bugs/earlier-upload-stalls-jobs), which is expected to fail. Its result of 105 MB now fits, since [full notaries drop their spare outputs](jobs-deadlock-on-notaries.md), so it has one of 157 MB.
  `a_result_that_fits_beside_an_earlier_upload_is_stored` has the smaller one, and must pass.
