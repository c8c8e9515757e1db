# A suspended worker kept the data of ended jobs

- **Found by** an independent attack on the fixes to workers' folders.
- **How it showed:** 5 MB stayed through a cancellation and two restarts.
- **Cause:** Only a coordinator said when to delete, and a suspended worker has no session.
- **Fix:** A worker that the grid turns away deletes its job data.
- **Test:** [`job-data-is-stranded --suspended`](../../tests/known-bugs/job-data-is-stranded).
- **Cost:** After a pardon, its outputs are made again.
