# A full disk is evidence about the bytes that were being read

- **Problem.** One liar could stop a job with an output that unpacked to more than any disk held.
- **Decision.** A notary's failed read counts against the worker's output that it was reading, and such a read may write only 16 times its size.
- **Result.** Both attacks end with a conviction and the right root, within a minute. Notaries whose disks are honestly full do some needless runs.
- **Status.** Current, in [`policy/suspects`](../crates/core/scheduler/src/policy/suspects.rs).

## The problem

An independent check stopped a job with one liar, in two ways: [a false table](bugs/false-table-stops-job.md) and [a false shard](bugs/false-shard-stops-job.md). Both were of a credible length, and unpacked
to more than any disk held. The scheduler had five rules about outputs that notaries fail to read, each added for one attack: `may_be_padded`, `may_unpack_to_too_much`, `keeps_failing`, `is_unreadable_member` and
`has_failing_member`. Each guessed from a length or a kind of witness whether a full disk counted. Any other full disk was an outage, and also began the backstop's wait afresh.

## The rule

A notary's failure for want of disk or memory, or a crash, counts against what it was reading, for as long as only workers vouch for that (`policy/suspects.rs`).

- After six such failures a notary runs the output's task. The reads go on meanwhile, and one that succeeds ends the suspicion. A stage has at most eight such runs at a time.
- Such a failure never counts towards failing the job, and does not restart the backstop's wait. The run that it brings about is only a precaution, so its own want of room fails no job and halves no pass.
- A read of unproven bytes may write 16 times their size in temporary files, or 64 MiB (`runner/scratch_limit.rs`). Past that its maker is checked at once. What a notary has made itself is read with no limit, so a true output that
  passes the limit costs only time.
- A reducer reads every mapper, and running them all would be a remedy of the job's size. So a notary whose run of a reducer fails tallies each piece, which needs no disk, and names the false ones (`Report::Suspects`).
  It does so too when it runs a reducer whose table is suspect. Until then its own run of a reducer counts as unchecked, since [false pieces give a false table](bugs/false-piece-stops-job.md).

Four of the five rules are deleted. `may_be_padded` now only says that nothing is evicted for such a read.

## Options

The times are of one run each, on a busy machine, from the submission to the end of the job.

| Option | The false table | The false shard | Why not |
|---|---|---|---|
| Release 0.9.0 | Not ended in 31 minutes | Not ended in 20 minutes | |
| Count every full disk under the old rules | Not run | Not run. By its back-offs, 300 s | Those rules stop the seal while they wait for the notary's run, which needs more room. A disk that was honestly full for four minutes would then have held up jobs that fit. |
| The limit alone | Not run | Not run | It misses a disk that has less room than the limit. The false shard is such a case: its limit is 720 MB, on disks of 600. |
| Both, checking the reducer first and its members after six further failures | 25 s | 262 s | The back-off had reached 30 s by the members' turn. |
| **Both, with each failure counting against all that was read** | 29 s | 53 s | |

The factor of 16 comes from arithmetic, and was not tuned: sorting the ends of an honest shard's paths takes up to about 8 times the shard, and sorting a reducer's k-mers up to about 18 times its input if all are in one bucket. Both happen only when a bucket exceeds the task's memory.
The lies needed 20, 140 and 200 times.

## What it costs

A disk that is honestly full cannot be told from one that a lie fills. In the simulator, notaries' disks that are full for six hours used to cost no run. Now the notaries run 20 reducers of 20 meanwhile, once each.
That happens while the job could not move anyway, and stops when the room is back. A full store, and an outage of the store or of the network, still cost nothing.

Two tests asserted the old rule, and an independent check judged their replacements. It found one as strict. The other had modelled a store that refuses to save as a full disk, which a real notary reports as an outage. Its first replacement was too weak.
It now models that as a real notary reports it, with its old limit, and a second test covers disks that are full while they are read.

## What the first version got wrong

The same check found [a third way to stop a job](bugs/false-piece-stops-job.md), and [two in which the precaution itself failed an honest job](bugs/full-disks-fail-sealed-job.md). The first version also never restarted the backstop's wait for want of room, even where nothing unproven was read.

## Why the searches for stalls missed both

A simulated output had a length and a flaw, and reading it took no room beyond that length. No strategy could fill a disk with an output of the usual size. `Forgery::Swollen` now does, for mappers' pieces, tables and shards, and `Forgery::SwellsLater` does so one stage later. The searches draw both.

## What is left

- Workers have no such limit, since they cannot tell whether a notary made their input. A false table can fill a volunteer's lent disk until its maker is convicted, which may evict later jobs' outputs there.
- Until format 9 is active, a notary's runs have no limit and name no mappers, since the leader may be of 0.9.0.
- A user's tally may pass a false piece that makes its reducer fill a disk. Nothing then names that mapper, but for a random audit.
