# The swarm: 25,000 real workers on one machine

- **Problem.** The simulator cannot show whether real coordinators carry 25,000 real workers and 400,000 tasks.
- **Decision.** Run that many workers on one machine, with tiny inputs. As a result, Raft got a UDP port of its own, tiny pieces are fetched in batches, and a
  new leader hands out work gradually.
- **Result.** Jobs finalized with the right root in 166 to 216 s. The largest coordinator took 2.6 GB, and work resumed 3.2 to 3.3 s after the leader was
  killed. Pieces were about 64 bytes, so no link was tested.
- **Status.** Those changes are current. Most figures date from before [the present scheduler](slowness.md#figures) and [fetcher](fetching.md). With those,
  [one run of each leg](#with-the-present-scheduler) took 167 to 217 s. It later [crawled under churn](#the-crawl-under-churn), and [was slower even when calm](#the-full-size-in-030).
  **Now [every leg takes 130 to 136 s](#tiny-tasks).**

A *leg* is one of the runs that a benchmark compares. A *dial* is the opening of a connection, a *beat* is a heartbeat, and the *crew* is the shuffle group.

`assay lab bench swarm` finalizes at full size with the reference root, in all three of its legs: 25,000 workers, 400,388
tasks and 2,000 by 2,000 pieces. [Three more whole runs](#on-the-final-code) are further down. It was first run whole twice, on a quiet machine with 32 cores and a real disk. Coordinators
had six cores between them, notaries six, and workers twenty. Only the second run has the quicker takeover described below.

| | Seed 1 | Seed 2 | Aim |
|---|---|---|---|
| Whole benchmark, seconds (without deleting its folders) | 748 | 693 | 720 |
| Memory of all processes, GB | 52 | 51 | |
| Job, seconds: calm, rough, storm | 227, 230, 188 | 226, 200, 169 | |
| Largest coordinator, MB | 2,536 | 2,567 | 4,000 |
| Status p99, ms: calm, rough, storm | 72, 31, 29 | 18, 25, 32 | 100 |
| From killing the leader to the next assignment, seconds | **5.3** | 3.1 | 5 |
| `storm_ratio` | 0.73 | 1.32 | 2 |
| The rough leg's busiest second, failover included, over the calm one's | 0.76 | 1.54 | |
| Rough: lies, convictions, outputs regenerated | 1,645, 255, 30,294 | 1,791, 256, 29,743 | |
| Calm: shuffle pieces that crossed a connection, audits included | 4,107,836 | 4,025,558 | |
| Calm: dials between workers, and with notaries | 163,253, 176,852 | 98,158, 159,795 | |
| Applying the entry that finalizes, ms | 5-12 | 4-12 | |
| Fetching, then verifying, 396,000 shards, seconds | 15, 10 | 12, 9 | |

The dashboard's view of the running job mostly took 50 to 120 ms, and the slowest that we saw 255.

**What this does not show.** A piece is about 64 bytes, so no link is tried. The shuffle runs among a crew of a few hundred
workers, so few of the 500 liars get a mapper or a reducer: nearly all lies are in the graph stage. Churn spares the liars, and
replaces 20% in the calm leg's time. The workers' cores are full for most of the job, which caps every rate of messages, and
the calm leg's busiest second differed by 1.7 times between the runs.

## "The grid is unavailable"
An early full-size run ended with those words, and its logs were lost. We guessed at a harness that starved its coordinators.
Run again with logs, on 16 busy cores, the same code showed **a fault of the grid**. Within three seconds of the first workers'
dialling, the kernel was dropping over 10,000 packets a second at the coordinators' sockets, Raft's among them, and the leader
resigned. With no leader nobody was admitted, so everybody went on dialling. No leader was elected in the three minutes that we
waited. With cores of their own, the coordinators still lost their leader twice in one calm run, each time in such a burst of drops.
A gateway with no leader also sheds its sessions, which turns a full fleet into that crowd. We cannot prove that the lost run
went this way, but it had the same symptom.

Now Raft and the gateways' links have a UDP port of their own, and the public socket has threads of its own (`public_endpoint.rs`). It costs
operators one more port, and coordinators can no longer reach each other through the relay. After that, all 25,000 workers were
started within five seconds against coordinators with one core each. Up to 70,000 packets a second were dropped, the leader stayed, and
all were in after 56 s. No later run lost a leader that was not killed. Its test blocks all of those threads and expects an
election; with the second socket on those threads, it fails.

That left a weakness, which has [its own entry](connection-limiter.md): nothing shed handshakes in favour of sessions. With three cores for all coordinators, killing the leader at the
peak left as few as 2,300 workers connected, and it took four minutes to get them back. With six cores all were back in 30 s.

## Four million dials
A dial costs 3 ms and 21 kB, so a shuffle in which no pair meets twice costs 12,000 CPU-seconds. The scheduler's *crew* keeps a
shuffle of small pieces among few workers. We expected that to be enough, and it was not. On 16 cores:

| | Dials between workers | Pieces fetched by then |
|---|---|---|
| The crew alone; stopped | 144,000 | 1.0 million |
| And the two rules below, with up to 16 tasks to a member; stopped | 69,000 | 2.2 million |
| And 8 transfers at once for a hosted worker, not 64; two thirds through the graph stage | 87,000 | 4.9 million |

- **Tiny pieces wait for the last mapper.** Fetched as they were made, each cost a request, and often a dial.
- **A worker's reducers share each dial.** They took turns, most urgent first, so each found the last one's connections closed.
  Now all ask for their tiny pieces while a connection is open.

Tiny is 512 bytes, by the sizes in the piece tables. The real job's pieces are a thousand times that.

## The takeover
Of 5.3 s, the new leader spent 2.5 listening for inventories, and then looked at all 400,000 tasks before it assigned one. Now it
listens for 1.5 s, looks at 25,000 tasks a step, and hands out at most 2,000 a second until the dead leader's own runners have had
time to return. That time had been too short, as it went by the beat of the two thirds that were left. Those runners also spread
their return over a whole beat, and wait longer for a handshake. A gateway that finds many of its departed runners alive counts
the next as away rather than gone. We did not time these apart. The 2,000 a second, the beat and the last have tests of their own.

## Finalizing
That entry visited every task twice, to check it and to credit its signers, and then freed it. With the freeing moved to another
thread it still took 350 to 580 ms on a busy machine. Now earnings are summed as tasks change, and the rule goes by the stages'
figures. The visit that trusts no figure is made when the result is listed for the notary, off the log's thread, and debug builds
assert that the two agree.

## What else broke
- A reducer's fetch plan was quadratic. Needs are now indexed by holder.
- A graph task cost two dials to move tens of bytes. Tiny tasks now go out in runs: 31,680 took 11.5 s instead of 33.6.
- Hedging a slow stage made it slower. Until one of its tasks finishes, one in a hundred is hedged, not one in ten.
- Each scrape of `/metrics` weighed the whole ledger. That now takes a twentieth of a core at most.
- iroh gives each endpoint a netlink socket, and Linux walks them all under one lock when one comes or goes. Starting the fleet took
  80 s, and stopping it over 40. Hosts now do without netlink, and start it in under 30.
- **Failed:** four times as many seals at once for tiny outputs (918ddba). Notaries were short of CPU and not of attempts. On three
  cores they sealed about 2,100 a second, against 4,200 in an earlier, different run. Sealing is still the job's last 80 s.

## Nothing grows with pieces
`assay lab bench pieces`: 1,000 real workers, the same reads, 1,000 mappers and about 22,020 tasks, with 10 reducers and then
1,000. So 10,000 pieces, and then a million. The second over the first, for three seeds; the first was on the quiet machine.

| Largest snapshot (7.8 MB) | Log (8.8 MB) | Messages in | Without beats (46,000) |
|---|---|---|---|
| 1.00, 0.99, 0.99 | 1.01, 1.01, 1.01 | 1.09, 0.86, 1.08 | 1.00, 1.00, 1.00 |

What coordinators *send* does grow: each worker with a reducer is told of every mapper.

## Dispatch
Quiet, on 8 cores, three coordinators with fsync: **26,131 tasks a second**, and 25,596 with `--slots 256`. A task costs
the coordinators 158 µs and its worker 121 µs. That was before every change above.

## One large job, and a long life
Both on 8 cores of the busy machine, with 8 workers. Every root was the reference's. These two benchmarks have since been removed, and commit 4cc601d has them.

`assay lab bench memory`, 5 Gbases, peak resident MB. No process, the client included, came near 2 GB.

| Reads | Allocator | Worker | Notary | Coordinator | Seconds |
|---|---|---|---|---|---|
| genome | glibc | 911 | 427 | 42 | 62 |
| `--shape hot` | glibc | 654 | 352 | 42 | 46 |
| `--gzip` | glibc | 942 | 421 | 43 | 130, of which upload 76 |
| genome | mimalloc | 757 | 453 | 47 | 35 (less load) |

`assay lab bench life`, jobs of 20 Mbases: resident MB of each role's largest node, after 0, 1, 50 and 100 jobs.

| Allocator | Coordinator | Notary | Worker |
|---|---|---|---|
| glibc | 40, 41, 48, 50 | 37, 55, 80, 83 | 33, 42, 46, 46 |
| mimalloc | 43, 45, 51, 54 | 41, 73, 182, **222** | 42, 63, 82, 84 |

Disks come back: results apart, a coordinator ends with under 0.1 MB, a worker with 16 kB, and a notary with 4 kB for each
job. Memory levels off under glibc. Under mimalloc a notary ends at three times its size after one job, and is still
growing. That is not worth 3% of the CPU, so mimalloc was taken out again.
Without it, the largest coordinator, notary and worker went from 40, 39 and 43 MB to 51, 89 and 56 MB.
The last two now [give more back](trusted-cpu.md).

## On the final code

Commit b384953, whole, on one 32-core machine. Every leg gave the reference's root.

| | Seed 71 | Seed 72 | Seed 73 | Aim |
|---|---|---|---|---|
| Job, seconds: calm, rough, storm | 177, 202, 178 | 166, 187, 185 | 187, 216, 208 | |
| Largest coordinator, MB | 2,505 | 2,600 | 2,530 | 4,000 |
| Status p99 in the worst leg, ms | 30 | 61 | 54 | 100 |
| From killing the leader to the next assignment, seconds | 3.3 | 3.2 | 3.2 | 5 |
| `storm_ratio` | 0.95 | 0.63 | 1.15 | 2 |

One run of 0e02205 on this machine took only 119, 154 and 123 s. The two were not run in turn, so we do not know how much of that is the code.

A run of a slightly earlier commit had to share the machine with builds and simulations, at a load over 200. Its failover took **7.5 s**, most sessions
were lost, and the fleet took 110 s to come back through [the handshake limit](connection-limiter.md). We stopped that run. Given priority, the same build took 3.2 s, and 25 s.

## With the present scheduler

The new scheduler and fetcher leave the swarm about as fast as it was: 10% faster when calm, and 15% slower with liars, churn and a failover. Each figure is **one run**.
The old code's own runs of one leg range from 166 to 231 s, so one run cannot show a difference of that size. Every leg gave the reference's root.

The two builds ran alternately on a quiet machine with 32 cores: `assay lab bench swarm --seed 71 --legs calm`, then `--legs rough --t 180`, then `--legs storm`. There was
no time for the old build's storm leg. The new build is cdf5cc1.

| | Calm: 658607a | New | Rough: 658607a | New | Storm: new |
|---|---|---|---|---|---|
| Job, seconds | 231 | 208 | 188 | **217** | 167 |
| CPU seconds: coordinators, notaries, workers | 940, 1,188, 3,567 | 778, 913, 2,702 | 693, 946, 2,744 | 771, 970, 2,837 | 647, 713, 2,244 |
| Largest coordinator, MB | 1,914 | 2,038 | 2,566 | 2,574 | 1,958 |
| Status p99, ms | 16 | 24 | 28 | 36 | 48 |
| Outputs regenerated | 6 | 40 | 32,458 | 37,058 | 670 |
| Messages in the coordinators' busiest second | 16,770 | **32,324** | 19,843 | 24,429 | 38,331 |
| From killing the leader to the next assignment, seconds | | | 3.3 | 3.4 | |

`storm_ratio` was 1.19. In the calm leg the last graph task was committed at 115 s, where it was 142, and sealing is still the job's last 90 s. The busiest second
is twice as busy, probably because the same graph tasks are committed in less time. Between these two builds, one run [timed out](slowness.md#the-order-of-the-notaries-reads).

## The crawl under churn
At 4d8dca2 the leg with liars and churn had 78 of its 2,000 reducers after 664 s. The first guess was [the wait for silent workers](replaced/silent-workers.md). **That was wrong:** with that rule gone, the crawl was worse.

It needs a wide shuffle, and not a large fleet. At 1,500 workers with the usual widths nothing showed. These runs are on four cores of a busy machine, one each, with `--share-cores`. Only 4d8dca2 is a release build.

| Seconds, calm and rough (dials) | 1,000 workers, 700 by 700, 700 graph tasks | 2,000 workers, 1,200 by 1,200, 30,000 graph tasks |
|---|---|---|
| 4d8dca2 | 19 and 62 (4,700 and 19,800) | 118, and **no reducer after 190** |
| With [one failure detector](liveness.md) | 20, and over 170 | |
| With plain QUIC, and the new placement too | 18 and 26 (7,100 and 8,400) | 152 and 188 (66,000 and 70,000) |

The leader's log of assignments showed the chain. Once a few workers had left, every mapper was audited, to give it a second holder. Auditors are drawn from the whole fleet, so outputs that had been on 104 workers were soon on about 900.
A reader that is told of those holders dials each for one piece of 64 bytes. With their cores full, readers reported no progress, the holders were taken for slow, and 2,100 outputs were made again, each on one more holder.
The smaller run is now a test.

In the larger run, even calm, no reducer ended for a minute, until the backstop stepped in. One such minute had 89,000 requests fail because a dial got no answer in six seconds. It seems that a process with
250 workers and half a core answers that late, and every dial is then made again. A worker now has 32 dials under way at most. With that, and without the new placement, the first reducer ended at 34 s, and the job at 171 s.

## The full size in 0.3.0
The first three runs are calm, of a development build, on 22 cores that were also running the tests. The shuffle is no longer the trouble: in the first two runs all 2,000 tables were proven within 100 s. But the 396,000 shards then got no seals.

| Build | What happened |
|---|---|
| 2481477 | Stopped at 302 s, with every shard made and 5,044 proven. The leader's thread was full, mostly with reviewing outputs. |
| With reviews held to a quarter of the leader's time | Stopped after 131 s, with 3,470 proven. The notary that we looked at had filled its 8,192 connections. |
| With 16,384 connections (417b2d1) | Stopped at 135 s. The machine was overloaded, and the leader lost every session at 100 s. |
| The same, as a release build on 32 quiet cores | **Finalized with the right root in 246 s,** where 0.2.0 took 167. The largest coordinator took 1.2 GB. There were 775,000 dials, and 19,500 outputs were made again. |

The leg with liars, churn and a killed leader finishes again: in 423 s, with the right root and 260 convictions, and scheduling resumed after 3.9 s. That was one run of 417b2d1, as a development build on a quiet machine,
so it cannot be set against the calm leg's 246 s. The storm has not been run.

The build and the machine changed together, so these runs do not show how much the two mends gave. Neither has a test of its own.

Two choices of this release meet here. A notary reaches a worker only by [a summons through the leader](transfers.md), so a busy leader now holds up seals, which it did not when notaries dialled.
And [placement](shares.md) no longer gives neighbouring tiny tasks to one worker, so many more workers open connections. An independent check put the removed test of that back, and counted 1,921 connections where it allowed 400.

## Tiny tasks
**The 396,000 graph tasks each move a few hundred bytes, and each cost three dials:** to fetch its input, to be summoned for its seal, and to be read by a summarizing task. They were also all under way or in line at once,
so a summons waited for the leader behind thousands of answers. A calm swarm of 4,000 showed both: 111,000 dials between workers and 87,000 TCP connections for 64,000 tasks, and few seals until the last task had committed.

The rules are in [`policy/tiny`](../crates/core/scheduler/src/policy/tiny.rs). These runs are of `swarm --workers 1500 --legs calm --share-cores`, with 24,000 tasks, in a development build, one each.
The machine was overloaded, so only the counts mean anything.

| | Dials between workers | Summonses answered | All TCP connections |
|---|---|---|---|
| Before | 18,500 | not counted | 32,100 |
| All the changes | 4,500 | 5,100 | 10,700 |
| Without batches of 32 neighbours for one worker | 18,700 | 11,200 | 19,800 |
| Without a worker's queries for names taking turns | 4,700 | 5,100 | 25,600 |
| With eight summonses to a worker at once, and not one (and batches of no fixed size) | 4,300 | 13,700 | 21,800 |
| Without one notary for all of a worker's tiny outputs | 5,200 | 7,700 | 11,300 |
| Without a batch sharing one turn of reading | 4,500 | **3,100** | **6,400** |

**The shared turn loses at this size.** A notary keeps idle streams for up to 512 workers, which here is all of its own, and a batch that is read at once opens several. At full size each notary has about 4,000, so by
reading each read would need a summons. We kept the rule for that reason, and did not measure the full size without it.

At full size, in release builds on a quiet machine of 32 cores. Every job was finalized, and gave the reference's root.

| | Seed | Seconds | Over calm | Largest coordinator, MB | Made again | Failover, s |
|---|---|---|---|---|---|---|
| Before, calm | | 246 | | 1,200 | 19,500 | |
| With 16,384 tiny tasks under way: calm | 5201 | 192 | | 1,163 | 16,400 | |
| Rough | 5201 | 207 | 1.08 | 1,218 | 34,700 | 3.2 |
| **With 4,096 (4cc601d): calm** | 5203 | **130** | | 1,173 | 9,400 | |
| Rough: 113 convictions | 5203 | **136** | 1.05 | 1,186 | 24,600 | 3.3 |
| Storm: `storm_ratio` 0.97 | 5203 | **131** | 1.00 | 1,041 | 22,400 | |
| And workers summarize 32 tasks at a time: calm | 5205 | 133 | | 1,115 | 10,500 | |

With 16,384 under way, notaries sealed 550 shards a second until the last task had committed, on half of their cores. With 4,096 they sealed 2,100. Not all of the step from 192 s to 130 is that: it was another
machine of the same kind, other changes had come in, and sealing alone went from 3,700 to 5,400 a second. The job's second half is now the notaries' six cores, full.

- **Memory misses its aim of 1.0 GB.** The leader stays under 0.9 GB, but for a peak when all 387 summarizing tasks are assigned together, each with a list of 1,024 sources. Limiting that for workers removed one
  peak, and showed a second in the last seconds, when notaries run the same tasks. Those are now limited too, which **has not been run at full size.**
- **A calm job still makes 2.5% of its outputs again.** Our guess is that holders look slow while summonses wait for the leader. Swarms of 4,000 or fewer mostly make none again.
- Only about half of the workers get a batch, so half as many liars are caught as before.
- Idle connections no longer fill a notary, since a busy one closes them. Its limit is back at 8,192.

**Wrong guesses.** We expected to have to take summonses out of the leader's loop, and to make its reviews cheaper. Neither was needed once the queue in front of it was short. The first limit, 16,384, was chosen to be
above any rate, and only made that queue two seconds long.

## Auditors spread the shuffle

The test of 1,000 workers failed once, with 3.6 times the calm run's dials where 1.0 is usual. Four such swarms side by side on 16 cores showed it in 5 runs of 16, and each of those had hundreds of audits.

Once a mapper has lied, all are audited, by workers drawn from the whole fleet. Each auditor kept its output as a reserve. We first blamed the new leader, which took every holder for one of the shuffle's workers.
That was true, but mending it left 8 runs of 16 bad. Whenever a real member left, its ten outputs were served by ten auditors, and every reducer's worker dialled them all.

| | Simulated dials: calm | 12 holders leave | The leader changes | Real processes, 16 runs: dials, median (worst) |
|---|---|---|---|---|
| Before | 16,900 | 26,800 | 59,900 | 9,300 (37,200) |
| A new leader counts only producers as members | 16,900 | 26,800 | 16,400 | 11,400 (28,500) |
| Instead, the auditor discards its output | 17,000 | 14,000 | 18,300 | |
| **Both** | 17,000 | 14,000 | 16,800 | 7,800 (11,100) |

An auditor discards only where making the output again costs fewer bytes than those dials, and never for a user's kernel. So the 20 TB job keeps its reserves.
The machine's load differed between the rows, so their times say nothing. The test itself is unchanged.
