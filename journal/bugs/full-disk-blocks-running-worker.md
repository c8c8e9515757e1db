# A running worker left its owner's disk full for an hour

- **Found by** an independent attack on the fixes to workers' folders.
- **How it showed:** The month's count fell due while a job had filled the disk. The worker went offline, and still held the data 120 s after the job's end.
- **Cause:** [Only a start makes room](full-disk-strands-capped-worker.md), and after an error the next start came an hour later.
- **Fix:** After a full disk it comes in ten seconds, as after a panic.
- **Test:** [`job-data-is-stranded --running`](../../tests/known-bugs/job-data-is-stranded).
- **Cost:** Such a worker can fill its disk and discard its outputs again and again, until its `--disk` is lowered. A reserve on the disk would be better, and is not built.
