# Jobs that ran together deadlocked on the notaries' disks

- **Found by** an independent check of the core.
- **How it showed:** Eight k-mer jobs, which all end on the same disks one after another, stood still for good a few tasks before their ends. There was no result or upload to delete.
- **Cause:** A notary kept each output that it had sealed until its job ended, also once all its readers were proven. Jobs move in step, so they all met the full disk, and none freed its input.
- **Fix:** Full notaries drop every output that no worker lacks, if a steady worker holds it too or nobody will read it again. If the inputs and half-stored results alone fill the disks, nothing can be taken back. One job then fails after ten minutes
  and says why, by the rule for [uploads that hold the room](earlier-upload-stalls-jobs.md), and the others go on in its room.
- **Test:** `full_notaries_drop_the_sealed_outputs_that_they_can_do_without` and `jobs_that_keep_each_other_from_the_notaries_room_fail_one_at_a_time`, in the simulator. On real processes the eight jobs now end in seconds.
- **Cost:** A dropped output is made again if its worker then leaves. Jobs are not made to take turns on the notaries, so one may fail that would have ended by itself. On disks that stay full for any reason, running jobs fail one at a time,
  ten minutes apart, for as long as the room of the others would help them. They used to wait for the operator.
