# Jobs that ran together deadlocked on the notaries' disks

What the fixes below left open is mended by [grants](../grants.md), which replace them.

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
- **A third cause:** Each job stored a part of its result, and none had room for the rest. Now a notary saves a job's files only while all that the job has left would fit, with a few outputs to spare. So the last job that stored anything can finish.
  The ledger knows the sizes of the committed outputs, and their mean stands for the others. No share is kept for anybody, and nothing is deleted from the store. The estimate may be too high, so the job with the least left may always try, with one output at a time.
  Its first form let all of that job's attempts pass, and deadlocked: the turn moved on while they were under way. Its second looked only at the saving notary's disk, and deadlocked on five: retries found the emptiest one.
- **Two more, found on the way:** Tables whose workers were on probation stayed on a full notary until their shards were sealed, which needed their room. They now go once their readers have run. And notaries learned of a deleted result up to 15 s late.
- **What is left:** A k-mer job's result may be far smaller than its input, or nearly three times as large, and that is known only once it is computed. So refusing input for it would refuse jobs that fit, and the input of an acknowledged job cannot be taken back.
  A stage that has no output yet counts for nothing, so pipelines that store much in several stages can still meet as before. So can jobs on disks of very different sizes, since a notary with ample room does not ask the others.
  Nor are the look at the room and the saves one step, so on several notaries that have room for barely one result, jobs can still miss by a file or two: in 1 run of 12 on five, under load.
- **Test:** `full_notaries_drop_the_sealed_outputs_that_they_can_do_without`, in the simulator; `an_output_whose_save_is_refused_is_not_left_on_the_notarys_disk`;
  `a_full_notary_gives_up_its_copy_of_an_unsealed_output_only_for_a_steady_workers`. `a_job_must_have_room_for_all_that_it_has_left_unless_no_other_has_less`; `no_file_is_saved_while_the_rest_of_its_result_would_not_fit`;
  `a_full_notary_gives_up_a_proven_output_whose_readers_only_await_their_seals`. [jobs-deadlock-on-notaries](../../tests/known-bugs/jobs-deadlock-on-notaries) must pass, and with `--inputs` is expected to fail.
- **Cost:** A dropped output is made again if its worker then leaves. The protocol gains a report. A seal's two writes no longer overlap.
  An assignment gains a field, and notaries a route. A job that would only just fit, in under twice its room, may wait for the end of one that has less left. Each deletion sends every runner a message.
