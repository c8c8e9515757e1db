# A job from 0.4.0 that could never fit kept everybody out

- **Found by** an independent check of [format 6](../format-6.md), before its release.
- **How it showed:** It waited for the operator with no disk lost or filled, and nobody was admitted. Before activation, cancelling it deleted its input.
- **Cause:** Our first fix of [the opposite bug](upgraded-job-fails-for-filled-disk.md) took every such job's lack of room for an outage. In earlier formats it withheld the refusal from the log, so the ledger did not know that the job lacked room.
- **Fix:** Notaries report what their disks would hold if empty, and the job fails if that is too little. Nothing is withheld from the log. The largest measure since the upgrade would not do, since the upgrade's own copy may have filled the disk.
- **Test:** `a_job_from_before_any_measure_waits_for_a_full_disk_unless_an_empty_one_is_too_small`.
- **Cost:** The opposite bug stays until activation.
