# An upload that came first kept a job with a large result waiting

- **Found by** trying [upload-still-stalls-jobs](upload-still-stalls-jobs.md) in the other order.
- **How it showed:** An open upload held most of a notary's room. A job with a result of 105 MB was then acknowledged, and ended only once the upload was deleted.
- **Cause:** An upload stops taking room that a job has declared, but gives none back, and its owner can keep it open for ever. A want of room always counted as an outage, which has no end.
- **Fix:** A notary that has no room for an attempt tells the leader what open uploads hold of its disk. `job explain` names that at once. If the job finishes nothing for ten minutes and is then refused room again, it fails with that reason,
  provided that the uploads and [other jobs that stand still](jobs-deadlock-on-notaries.md) hold about a quarter or more of what it has yet to store, and that no job which is getting anywhere has as much input to free. One job fails at a time, and the others then get ten minutes more. No upload is touched.
- **Options that lost:** Deleting the upload loses saved parts that a pipe cannot send again. Refusing the job needs its result's size, which a k-mer job does not declare, and a pipeline declares far too high.
- **Test:** [earlier-upload-stalls-jobs](../../tests/known-bugs/earlier-upload-stalls-jobs), with the wait shortened by the lab's `--room-wait`. In the simulator, `a_job_that_lacks_the_room_of_open_uploads_fails_after_ten_minutes_and_says_why`,
  `a_job_that_the_room_of_open_uploads_would_not_help_waits_for_the_operator` and `of_two_jobs_that_wait_beside_open_uploads_one_fails_and_the_other_has_time_to_use_its_room`.
- **Cost:** Such a job used to wait for the operator, and now loses its work and its input, like any that fails. That also holds if something else has filled the rest of the disks. So a token without a quota can make others' large jobs fail, where it could stall them before.
  A new leader begins the ten minutes again. The protocol gains a report.
