# An upload from 0.4.0 counts as empty

- **Found by** an independent check of restores and upgrades.
- **How it showed:** An open upload held 92 MB of a disk of 200. After the upgrade a job was granted 116 MB, and the two waited for each other.
- **Cause:** Earlier formats charged parts only under a quota, and the migration takes that charge for the upload's size.
- **Fix:** A notary that starts has the ledger charge every part that it holds of an open upload. That works in every format. From format 6, a part whose charge is refused counts as another program's file. See [the rule](../real-room.md).
- **Test:** `a_notary_that_starts_charges_the_parts_that_the_ledger_has_not_counted`.
- **Cost:** One question for each such part at each start. The upload's week begins again.

## A second cause

- **How it showed:** The script still hung in one run of three. The job had outgrown its claim, and should have failed. But the disk's measure had fallen by 5 MB.
- **Cause:** The ledger blamed an outage, for which a job waits, if the job's *next* output would have fitted before it. That holds for every job that runs out of room, once a disk has shrunk by one output.
- **Fix:** From format 6, the rest of the stage must have fitted too. Each of its outputs is taken to be the smaller of the one that waits and the mean of those before.
  The mean of all would fail a job in a real outage for one huge file. Jobs from before any measure now follow the same rule.
- **Test:** `a_job_that_would_not_have_fitted_before_a_disk_shrank_fails`; `a_job_that_may_have_fitted_before_a_disk_shrank_waits_although_one_file_is_huge`.
- **Cost:** It is an estimate, and [failed jobs that fitted](filled-disk-fails-job-that-fits.md). It is now used only after a slight loss of room.
