# Prefetching the input during the upload

- **Problem.** At full size the fleet and the notaries' outbound link were idle for the half hour of the upload, and every mapper then waited
  for that link. Auditors and repairs used it again, so the input was sent 1.5 times.
- **Decision.** Each part goes to one idle worker as soon as a notary has saved it. Tasks read it from there, or run where it lies. Side inputs
  pass from worker to worker in the same way. It is all a hint: the notaries still have everything.
- **Result.** Simulated at full size, the input is sent 1.2 times instead of 1.49, and one seed takes 1.73 hours instead of 2.18. Another takes 2.06, so **the aim of 1.5 hours is missed.**
  Where the upload takes seconds, as in `pilot` and `miniature`, no time is gained, and a few more bytes are sent.
- **Status.** Current for side inputs only. Parts are no longer prefetched, since [mappers run during the upload](early-work.md), but [are copied afterwards](split-copies.md). The rules are in [`schedule/policy/prefetch`](../crates/core/scheduler/src/policy/prefetch.rs).

[The glossary](../docs/glossary.md#measuring) defines *floor* and *leg*.

## How we knew
In a simulated tenth of the full-size job, the notaries' outbound link was 93% full for 3,100 s after the acknowledgement, and the workers' uplinks 5% at most.
For the 1,905 s before it, both did nothing.

## The design
1. A notary tells the leader of each part that it saves.
2. The leader offers the part to the accounts in turn. A worker takes it if it is idle, and has room within a quarter of its free disk.
3. When the job is acknowledged, prefetches that are still under way are cancelled. The acknowledgement itself waits for none of this.
4. A task is told who prefetched each of its parts, and asks a notary only if that worker fails, or sends nothing for a second, or is very slow.
   No worker is named while the fleet's uplinks are needed for the shuffle.
5. Placement chooses the worker as before, by its uplink. The worker then gets the queued mapper of which it holds the most.

| Choice | Why, and what else was considered |
|---|---|
| Parts are scattered, and not gathered by mapper. | Which mapper reads a part is known only once the last part is cut. Scattered parts also come over 18 uplinks at once. |
| Locality picks the task, and never the worker. | Sending each mapper to the holder of its part would deal the shuffle evenly, on lines that differ tenfold. It would also let a worker earn tasks by claiming parts. |
| A prefetch is an attempt that stays open while the part is kept. | Its signed ticket is then in every inventory, so a new leader learns who holds what, and no worker can claim a part that it was not given. Ending the attempt deletes the part. A list of holdings would have needed limits of its own. |
| The ticket names one part. | An upload has no list of parts for a notary to check a request against. |
| Prefetched parts lie on disk, apart from other fetched pieces. | Those are evicted whenever memory is short, and two parts fill a worker's share of it. |
| At most 32 are under way for each notary, and one that is a minute old does not count. | Without a limit, a fast upload would start thousands and finish none. With a plain limit, stallers would fill it. |
| A side input goes to one worker, and each holder then serves one more at a time. | The notaries send one copy, and the holders double in each round. Workers that have run a task of the job are holders too. |
| A fleet with under four workers for each mapper prefetches one part a mapper. | Its uplinks are needed for the shuffle, so a part is of use only where it lies. |

## What a hostile holder can do
A part is checked against its hash, so it can only cost time. One that is withheld costs a second. One that is sent just too fast to be raced makes its
reader late, and that task's rival reads only from notaries. In the simulator, four such holders among 200 workers tried each of the 19 attacks on a job that took 72 s after
its upload. The worst made it 88 s. The late reader is put on probation although it was honest, since nobody else can tell who was slow.

**This work found an older hole.** Auditors already read parts from the task's producer. A producer that trickled them could make an honest auditor late, and so get a new draw.
An audit that fails while it reads from any worker now goes to a notary, as audits in later stages always did.

## Figures
**Simulated,** with liars and churn. "Off" is the same code with prefetching turned off. Times include the upload.

| | Off | Prefetch | And a second holder for each mapper (kept) |
|---|---|---|---|
| `tidewater`, seeds 1 and 2: hours | not run, 2.18 | 2.07, 1.92 | 2.06, 1.73 |
| times that the input is sent | not run, 1.49 | 1.12, 1.14 | 1.21, 1.20 |
| TB through the relay | not run, 1.45 | 1.68, 1.71 | 2.05, 2.03 |
| `tenth`, seeds 1 to 3: seconds | 7,269 (seed 1, at f1e7c51) | 7,215, 5,563, 6,056 | 5,850, 5,211, 5,849 |
| `pilot`, mean and worst of six seeds: seconds | 301, 347 | | 300, 335 |
| `miniature`, three seeds: seconds; times sent | 255 to 261; 1.05 to 1.08 | | the same |
| `miniature --upload-seconds 160` | 414 to 418; 1.05 to 1.07 | | 270 to 275; **1.25 to 1.31** |
| `pilot --upload-seconds 120`, seed 1 | 417; 1.36 | | 411; **1.67** |

Each is `cargo run --release -p assay-sim --example profile -- NAME SEED`. The middle column is commit a13603c.

**Real processes,** one run each, on four cores of a busy machine. The old build is f1e7c51. Every root was the same in both.

| | Old | New |
|---|---|---|
| `assay lab bench miniature --legs hostile --t 215`: seconds; over the floor | 263; 1.44 | 262; 1.44 |
| times that the input is sent | 1.12 | **1.20** |
| Scaled down, with a slow upload and `--mappers 8 --reducers 8`: seconds after the upload | 253 | 129 |
| times sent, and how much of that was during the upload | 1.43; 0 | 1.16; 0.94 |
| The same with the planner's 120 mappers: seconds after the upload | 235 | 213 |
| times sent, and how much of that was during the upload | 1.06; 0 | **1.17**; 0.26 |

The scaled-down grid is `assay lab up --workers 40 --link 100/20 --link-spread 0.5 --notary-link 16 --liars once=1 --churn 20/250`. It was fed one Gbase through
`pv -L 3400k` and `assay job submit -`, which takes 120 s. The lab's own benchmarks cannot slow an upload.

## Wrong guesses, and what was tried
- **That the link was all that held the job up.** With prefetching alone, seed 1 of `tenth` had nearly all its mappers done in 400 s instead of 2,300, and took as long as before. The shuffle then waits for its slowest
  uplink. Mappers used to get a second holder once churn was seen, and now they were all done before that. So a mapper that can be repeated from prefetched parts always gets one. That
  saves a twentieth to a tenth of the time, and costs the operator 0.5 TB.
- **That readers fell back on the notaries too soon.** We let a queued request wait as long as its transfer would take. The input was then sent at most 0.04 times less, in six settings, and a withholder would have cost minutes. Dropped.
- **That idle holders should be named even when most uplinks are full.** Naming the idle ones, or the lightly loaded, changed the input sent by 0.03 at most. Naming all of them, with
  the longer wait, helped `miniature` with an upload of 320 s (405 s against 427, and 1.27 times against 1.49), but took `pilot` with one of 120 s from 411 s to 479. Dropped.
- **That a new leader could begin the accounts' turns anew.** The same workers then got a second part each, and one of each pair of readers went to a notary.
- **That a test with a holder at 130 kB/s guarded the rule for rivals.** It passed without the rule, because readers raced that holder by themselves. It now sends 200 kB/s.

## What is left
- **The rest of the time is slow uplinks.** At full size nearly all mappers are done 400 s after the upload. For most of the next hour the notaries' inbound link is about half full, as reducers wait for the slowest holders, and the last
  1% of the tables and shards takes up to 1,400 s more.
- **A small fleet on uneven lines wastes a quarter of what it prefetches,** because fast workers map more parts than they hold. That uses only a link that was idle, but the operator may pay for it.
- **A short upload costs bytes.** With an upload of 8 s, simulated `miniature` sends 0.02 to 0.05 more for 2% less time. The real run sent 0.09 more, and we did not find out how much of that is chance.
- **A small fleet gains little on a pipe,** whose mappers read four parts or more each.
- **A side input that was not prefetched comes from the notaries** for all the workers that start together. That is so after an upload of a few seconds, or if it is over a quarter of a worker's disk.
  The simulator has no side inputs, and the largest real run passed 8 MB among six workers.
- A fifth of the parts that workers pass on go through the relay, which the scheduler does not know of.
- Parts that are saved while there is no leader, or that were saved before an upload was resumed, are not prefetched.
