# The torture waited for repairs of jobs that a restore had forgotten

- **Found by** an independent check of 0.8.0, which traced the last failed repair of seed 9601.
- **How it showed:** The wait ran out after 180 s. It was for 785 objects of 34 jobs, which had all ended during a backup, and which its restore had forgotten.
- **Cause:** A fault of the torture. Once a notary had lost its disk, it expected three copies of every file that any notary had. The grid keeps a forgotten job's files, and promises no repair of them.
- **Fix:** A file is excused only if it was saved after the backup began, and the restored grid has neither a job nor an open upload that needs it. Our first form excused open uploads' parts too, which an independent check noticed. The checker still fails a run in which the grid denies a job that it should have kept. The limit of 180 s is as it was.
- **Test:** `assay lab torture --seed 9601 --scenarios --seconds 400 --outage 60`.
- **Cost:** None. The false wait also kept the torture from emptying further disks, so it now does more of that.
