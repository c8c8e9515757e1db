# Jobs that ran together deadlocked on the notaries' disks

**This bug is open** in part: if the inputs and half-stored results alone fill the disks, the jobs still wait until one is cancelled, or the operator makes room.

- **Found by** an independent check of the core.
- **How it showed:** Eight k-mer jobs, which all end on the same disks one after another, stood still for good a few tasks before their ends. There was no result or upload to delete.
- **Cause:** A notary kept each output that it had sealed until its job ended, also once all its readers were proven. Jobs move in step, so they all met the full disk, and none freed its input.
- **Fix:** Full notaries drop every output that no worker lacks, if a steady worker holds it too or nobody will read it again.
- **Tried, and undone:** For the open part, one job failed after ten minutes, so that the others could use its room. [That did more harm than the wait](earlier-upload-stalls-jobs.md). `job explain` now says that cancelling a job makes room.
  Taking the newer jobs' stored files back was not built: the ledger would have to forget them, and the store delete a running job's files, without racing a seal, a repair or a backup.
- **Considered, and not built:** Keeping the last share of the room for the oldest job. No fixed share is enough: the test's results are nearly three times their inputs, and a k-mer job's size is known only once it has been computed.
  A larger share would keep jobs that fit waiting behind an oldest one that runs for days, or that no worker can run.
- **A second cause:** With two of eight workers stalling and withholding, another check saw jobs stop although they would fit. Up to 27 MB of 76 were intermediate outputs. A notary wrote its own copy of an output while it saved it,
  and kept it if the save was refused. The leader never heard of that copy, and would have kept an unsealed one anyway. Now the copy is written after the save, and a full notary drops an unsealed output too, if a steady worker holds it.
  That check's script stalled in 6 runs of 6 then, but in none of 9 on a busier machine, even without this fix. So only the tests below show the fix. A notary's own run of a mapper still stays until its reducers are proven.
  By reading, and not confirmed: a seal writes its output to the shelf while it saves it, and leaves it there if the save is refused. A notary's own runs of mappers stay too. No fix was tried, and no test shows it yet.
- **Test:** `full_notaries_drop_the_sealed_outputs_that_they_can_do_without`, in the simulator; `an_output_whose_save_is_refused_is_not_left_on_the_notarys_disk`;
  `a_full_notary_gives_up_its_copy_of_an_unsealed_output_only_for_a_steady_workers`. On real processes the eight jobs now end in seconds. [jobs-deadlock-on-notaries](../../tests/known-bugs/jobs-deadlock-on-notaries) has smaller disks, and is expected to fail.
- **Cost:** A dropped output is made again if its worker then leaves. The protocol gains a report. A seal's two writes no longer overlap.
