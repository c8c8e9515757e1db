# One withholding worker of three stops a job in passes

- **Found by** an independent check of the core, after [the mend for a silent worker](../passes.md#a-worker-that-never-answers).
- **How it showed:** With 500 reducers on disks of 3 MB, nothing ran or was proven in 5 runs of 10. The longest was watched for 480 s. Without that worker the job takes 9 s.
  0.5.0 ended in two runs of two, and stood still with more audits, so we do not know whether that mend made it worse.
- **Cause:** Only guessed. The pass was narrowed after later reducers had been committed. Seals of their withheld shards seem to take all the notary's slots. With more slots it stopped too, so that is not all.
- **Fix:** **Open.** None has been built. The backstop rescues one task at a time, and frees no room.
- **Test:** [`withheld-seals-stop-job-in-passes`](../../tests/known-bugs/withheld-seals-stop-job-in-passes), which is expected to fail.
