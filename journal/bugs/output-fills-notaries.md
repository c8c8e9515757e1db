# A kernel that wrote without end filled the notaries' disks again and again

- **Found by** an independent check of pipelines.
- **How it showed:** under a generous `output_mib`, notaries ran the task until their disks were full, and then began again. Coordinators exited, and the job never ended.
- **Cause:** a notary's runner had no limit of disk, and a full disk always counted as an outage.
- **Fix:** an output may grow only while there is room for the copy that finishes it, which is half of the free space. One that has taken an eighth of the disk by then is too large. When every notary has found that, or cannot take in a confirmed output of over half its disk, the job fails with that reason.
- **Test:** `the_ledger_has_room_whatever_fills_the_disk_that_it_shares_with_the_store`.
- **Cost:** one more kind of failure in the protocol. On disks that are over three quarters full, such a job waits for room and does not fail.
