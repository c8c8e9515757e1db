# When a notary is ready, and when a result is lost

- **Problem.** A notary on an empty disk called itself ready at once. An operator who replaced each disk in turn, going
  on at "ready" as the runbook said, destroyed every result, and nothing said so.
- **Decision.** Each notary surveys its own share against the ledger and the other notaries' volumes. It is ready only
  when nothing that it should hold is missing. What the ledger relies on and no notary has is reported as lost.
- **Result.** The same procedure over 4 Mbit/s links loses nothing. Status and metrics give the missing objects and bytes.
- **Status.** Current.

## How we knew

An independent check ran the runbook with hosts 50 Mbit/s apart: each notary was ready with 0 of 36 MB copied. Every test
of ours had run on loopback, where copying is over before anyone can look, and the one test that replaced all disks
waited by reading the disks, which no operator does. `hosts/replace-disks.sh` now slows the links and trusts only
`assay cluster status`. On the old build it stops at the first host: "h1 was ready with 729 of 1487389 bytes".

## What a notary compares itself with

Repair used to copy what the other notaries listed. That can never notice a loss: once the last copy is gone, the
lists agree. So the survey starts from the ledger, which names every job, each running job's parts, and each result's
listing. The other notaries' lists add what the ledger does not know: piece tables, tallies, and uploads in progress.

It also made the usual round cheaper. A notary that holds its share of a finalized result asks nobody about it.

## Who says that every object has all its copies

| Option | Why not, or why |
|---|---|
| Each notary counts every object's copies | Each lists every volume for every job, and the count is stale the moment another disk is swapped. |
| The ledger records copies | A Raft entry for each of 400,000 shards, about disks that can change without telling it. |
| Each notary answers for its own share, and the client adds up (chosen) | The notary whose disk was swapped is the one that has just restarted, so it cannot give a stale "yes". |

Three things could still make a "yes" stale, and each withdraws it:

- A notary missed a write and has not heard so. The writer knows, and says "not confirmed" until it has told it. From
  then on the other is unchecked until a new survey has finished.
- A notary was silent during the survey. Its objects of unfinished jobs may be known to nobody else, so a notary that
  has just started is not ready until that one answers, or is written off after ten minutes. With only finalized jobs the
  ledger says all, and it need not wait.
- The survey failed. The first version then reported the empty list that it had, and became ready when the coordinators
  went away. `a_notary_that_cannot_ask_the_ledger_does_not_claim_to_have_caught_up` guards that.

A notary that is catching up still serves, from the others' copies. Readiness is a word to the operator, and taking a
third of the notaries out of service for hours of copying would help nobody.

## A write that was missed is reported when the save ends

A fault test failed now and then: `a_copy_does_not_count_if_its_disk_is_swapped_before_the_other_copy_is_synced` found the
part on a stand-in and one owner, and not on both owners. **No save was acknowledged with fewer than two copies.** The test
swapped the first owner's disk as soon as the file appeared there, which is after its rename and before its folder is synced.
If the swap fell between those, that write failed, and the writer rightly turned to a stand-in. A pause of 200 ms at that point
reproduced the failure exactly. The test now holds the owner's reply, and either delivers it before the swap or drops it. Each
order has a test. The first fails if the writer's check for restarts is taken out: the part is then left on one disk.

Asking how the stand-in's copy gets home showed a real flaw. The writer told an owner of a missed write *when that write
failed*, which can be before any copy exists. An owner that came back in between found nothing to fetch, and every notary then
said "complete" although that owner lacked its copy, until a later round of repair (8 s, 72 s or 10 minutes later). Two synced
copies existed throughout, but a result had two and not three while the status said that it had all. Now the writer reports
missed writes when the save ends. `an_owner_that_returns_amid_a_save_that_it_missed_is_not_complete_without_its_copy` failed before that change.

## Lost means that everybody answered

An object is lost only if every notary has answered that it has no good copy, and the ledger still needs it afterwards
(or the job merely ended, and was cleaned up). Otherwise it is missing, however long a notary stays silent. A loss does
not keep a notary from being ready, or nothing would ever be ready again. It is not written to the ledger either: a
backup can undo it, and the next survey then clears it. Notaries repeat it to every coordinator instead, for `job status` to show.
They do the same with their readiness, or the dashboard would call any notary with a session ready.

## A restart on a busy grid

Beside 600 small jobs, an independent check saw a notary take 13 to 73 s to be ready after a restart of 2 s. There were three causes.

- The survey asked each other notary about each job and kind in turn: 4,808 requests for 600 jobs. It now asks about 64 jobs at a time, which makes 20.
- A job that ended meanwhile had its objects deleted, so the copy failed and the whole round began again. Now the ledger is asked whether the object is still needed, and a job that
  seems to have lost something is surveyed again as what it has become.
- We found the third only by timing the mended version. The others report a restarted notary's missed writes during its first survey, so it always needs a second. Between the two it
  rested for as long as the first had taken. It no longer rests until it has been checked once.

700 small jobs were submitted, and each notary in turn was killed and started 2 s later, while eight workers ran them. Release builds, on three cores of a very busy machine, one run each:

| | Seconds until ready (jobs still unfinished) |
|---|---|
| 4d8dca2 | 37 (696), 26 (356) |
| With the first two mended | 8.6 (659), 10 (526), 22 (354) |
| With all three | 6.8 (624), 11 (393), 3.1 (105) |

What is left is two surveys of about 3 s each, on cores that are full.

**It is still slow beside thousands of jobs.** With the whole grid on one core and a batch of 2,000 (`scripts/beside-a-batch`, a development build), a restarted notary was ready after 33 s, and a later one after 136 s.
Its first survey took 122 s of those. A survey reads the listing and the folder of every stored result, so it grows with the jobs that have finished. The notary works meanwhile, and only its operator waits.
