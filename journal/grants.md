# Room is granted before it is written

- **Problem.** Acknowledged jobs could wait for each other for good on the notaries' disks. Five mechanisms guessed at the free space, and each let a job hold room while it waited for more. The last of them made [a new deadlock](bugs/small-log-deadlocks-jobs.md).
- **Decision.** The ledger knows each notary's disk, and grants every stored byte before it is written. An upload gets its input and a claim for its result at the door. A job that outgrows its claim waits only while another can end. Otherwise the latest fails, and keeps its input.
- **Result.** Every script of a stall on the notaries' disks ends, and [the search](room-search.md) finds no deadlock. Three files of guesses are gone, and [eviction](eviction.md) replaces the other two.
- **Status.** Current. The rules and their argument are in [`ledger/room`](../crates/core/ledger/src/room.rs).

## How large is a disk?

| Option | Verdict |
|---|---|
| The operator declares it. | Not built. Every existing grid would need a setting, and a wrong one brings the deadlock back. |
| Notaries report free space, and the ledger subtracts what is granted and unwritten. | Not built. It needs one cut across the ledger and a disk. A deleted result stays on the disk for 15 s, and would look like another program's files. |
| **Free space plus the notary's own files.** | Chosen. The notary's own writes and deletions leave that sum alone, so it is logged only when something else changes it. The price is a walk over the folder, which is held to half a percent of a core. With millions of files it should use the surveys' figures. |

The ledger's figure falls only when the disk has lost half of its scratch. Without that, a log that grows by a megabyte on the same disk would count as an outage. A job that outgrows the store always reaches the last megabyte, so it would then wait for the operator where it should fail.

The scratch began as an eighth of the disk. `earlier-upload-stalls-jobs --fits` then failed in one run of two: on a disk of 346 MB with 160 MB free, 117 MB could be granted, less the parts that a killed client had been granted and never sent, for a result of 105 MB. It is now a sixteenth. An output that is larger than the scratch asks for the difference too, so nothing depends on that share being enough for one.

## When do bytes fit?

A bound for each notary, with copies placed by an adversary, lets five equal notaries with a quorum of three use 60% of their disks. A bound by the smallest disk lets one full disk close the grid, which it never did before.
So the ledger assumes what rendezvous hashing does: stores fill evenly, others stand in for a full one, and a save fails when fewer than a quorum have room. The scratch is the slack for uneven hashing. That was wrong for sites and for few parts: see [real-room.md](real-room.md).

## How does a shard get its grant?

| Option | Verdict |
|---|---|
| One entry in the log for each stored output. | Exact, but a third more entries for a job of 400,000 small shards. |
| Count an output against the claim when its worker commits it. | Not built. A liar who claims the rest of the claim makes honest outputs ask for more, and so can fail the job. |
| Notaries draw allowances in blocks. | Not built. A save that is retried during an outage would be counted again, and an outage must not fail a job. |
| **An eighth of the claim is shared out among the tasks, and a larger output asks once it is proven.** | Chosen. Small outputs never ask. One that does is large enough to dwarf its entry. A claim is 8/7 of the size that was given, so a right claim holds however uneven the outputs are. |

## How large is a claim?

Random reads share no k-mer, so they give the largest result for their size. With `--min-count 1`, in bytes of result for each byte of packed reads (one run each):

| k | 11 | 13 | 15 | 17 | 21 | 25 | 31 |
|---|---|---|---|---|---|---|---|
| 30 Mbases in reads of 150 | 1.3 | 8.9 | 5.4 | 3.7 | 3.1 | 2.9 | 2.7 |
| 30 Mbases in one sequence | 1.3 | 9.4 | 6.0 | 4.0 | 3.4 | 3.2 | 3.1 |
| 1 Mbase in one sequence | 10.8 | 12.6 | 8.8 | 6.8 | 5.1 | 4.4 | 4.0 |

So a k-mer job claims 4 times its packed input over `min-count`, 12 times up to k = 17, and half a megabyte more. At 30-fold coverage that is about ten times the result. Sampling a few buckets during the upload would be closer, but it comes too late for the door, and a claim that is too low fails a job where one that is too high only makes the next wait.

An estimate never refuses a job. It is cut down to three quarters of what would be free after all running jobs, and to no less than a quarter of the input. The last quarter keeps one wild estimate from closing the door to small jobs.

A pipeline claims `tasks` × `output_mib` where it declares that. The default of 256 MiB says nothing: two sweeps of 100,000 tasks would each claim 27 TB, and run in turn on any grid. So such a stage claims 16 MiB a task, up to 1 GiB, and the size of the input.

## What a wrong claim costs

The first real run had every claim at 100% of the input, because the lab's catalog did not pass the question on to the programs. Of four jobs whose results were 2.7 times their input, one failed, and of eight smaller ones, three. Each kept its input, and none stood still. With the estimates above, all twelve end with a result.

A job that could give back its partial result, and go on later, would never need to fail. It was not built: a notary that deletes on an old answer could erase the files of a job that has since been finalized, unless every key carried a generation.

## What is left

- A job that waits for another fails at once if that one's result takes the room. [The queue's entry](door-queue.md) says why.
- Tallies and piece tables are granted by a formula. Those of lies, and of a second round of tallies, come out of the scratch.
