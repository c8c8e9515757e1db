# A notary's own small outputs kept a job that fitted from ending

- **Found by** an independent check of the grants.
- **What it took:** 24 MB of room, and too few accounts for the audits, so that the notary ran every task. A job of 64 files of 250 kB had its grant, and stood still for good after 47.
- **Cause:** a runner appends outputs of up to 256 KiB to a log, which is freed only when the job ends. So the notary held each file twice, and evicting the spare copy freed nothing. The simulator's disks free every output by itself, so the search could not see it.
- **Fix:** on a notary, only outputs of up to 256 bytes go to the log. Workers keep their logs.
- **Test:** `small_outputs_of_a_notarys_own_runs_leave_its_disk_as_they_are_stored`.
- **Cost:** a notary creates and deletes a file for each output that it holds. That was not timed.
