# Who takes part in a shuffle

- **Problem.** In a shuffle every worker connects to every other. When pieces are small, opening those connections costs more than moving the data.
- **Decision.** Give a task to a worker that is already in the job's shuffle, if it would finish before a newcomer had connected to all the others.
- **Result.** The benchmark of 25,000 workers opened about 300,000 connections instead of four million. The price is that a lost worker takes more tasks with
  it.
- **Status.** Current, in [`schedule/policy/shuffle`](../crates/core/scheduler/src/policy/shuffle.rs), where the *crew* of this page is called the *shuffle group*.
  The rules for crowded uplinks are [replaced](fetching.md). Finishing early reducers first failed here, but is [now part of the design](slowness.md).

`T` is a job's time with no checks, liars or churn. A *dial* is the opening of a connection. [measuring.md](../docs/measuring.md) describes the benchmarks.

## The problem
A connection costs each end 10 kB of uplink and 1.5 ms of CPU, and a shuffle connects everybody to everybody. At full size
that is a hundredth of a piece. In `home` the dials weigh over half as much as the data. In the swarm a piece is a
hundred bytes, and four million dials came to 12,000 CPU-seconds. The scheduler gave each task to the idlest worker,
which is always a stranger who has yet to dial anybody.

## Options
| | |
|---|---|
| A cheaper connection | iroh has no setting for it, and a second transport would lose hole punching. |
| A two-level shuffle | Divides the dials, but sends every byte over a home uplink twice. Not built. |
| **Fewer workers, when pieces are small** | Chosen. |

A task goes to a member of the job's *crew* if that member would be done before a stranger had dialled them all. Applied
task by task, this stops the crew near the square root of the shuffle's bytes over a dial's, with no width to tune. It does
nothing to large pieces, to crews under 32, or to users' modules, which may compute for hours on a few bytes. The
[full swarm](swarm.md) now makes about 300,000 dials instead of four million.

The price is that a lost worker takes up to eight mappers and eight reducers with it.

## What `home` is made of
Once the rate limits counted every byte on the wire, `T` went from 29 s to 39. Only part of that was honest.

| Found | How | Cure | `T`, one run each |
|---|---|---|---|
| 200 outputs were regenerated in a run with no faults. | 8,500 timeouts in two seconds, all at the 19 first mappers. Their own requests each paid off dials, between the pieces' turns. | In a crowd no turn pays much. Connections are kept 25 s, not 10. | 39 to 34 |
| Summarize took 5 s. | It dialled 200 workers for a kilobyte each. | A piece smaller than a dial is asked of a notary that has it. | (sealed runs only) |
| Mappers finished together again. | A longer read buffer held a whole part, and the last write skipped the notary's queue. | It queues. | 41 to 37 |
| 604 mappers on 200 workers. | Every reducer waited for the four workers that had four. | Parts are cut 3% large. | 37 to 33 |

The last cure makes the price of trust *worse*, since a sealed run's auditors hid the imbalance and `T` had none.

## Why the price stays above 1.4
Both runs are bound by the workers' uplinks. The sealed one sends 12% to 18% more pieces for lost reducers, and 100 MB of tables,
while its original workers dwindle from 200 to 140. A newcomer's uplink hardly helps: joining costs it and the others 4 MB,
which is 16 s of it. That arithmetic gives 43 s against 33 before any tail, and each worker lost near the end adds a round
of 5 s. **A price of 1.15 is out of reach in `home` unless connections get several times cheaper.** The tail [could be shortened](tail.md).

## What failed
- **Serving early reducers first** (commit ec167d3, removed in the next), so that tables would travel while later reducers
  fetched. The first reducer ended at 20 s instead of 30, and the job at 49.4 s against 50.7, which is noise: tables and pieces
  share the same uplinks. `T` grew by 3 s, with 37 false regenerations. It might pay at full size, where the notaries' link is
  the limit and stands idle for half an hour, but there a reader that is kept waiting looks like one that is starved.
- **Keeping all repairs in the crew**, against letting newcomers in until the first reducer is done: 56.6, 54.8 and 52.8 s
  against 57.3, 52.1 and 53.1. A draw; we kept the second.
