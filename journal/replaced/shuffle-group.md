# The shuffle group: how many workers take part in a shuffle

- **Problem.** In a shuffle every worker connects to every other. When pieces are small, opening those connections costs more than moving the data.
- **Decision.** Give a task to a worker that is already in the job's shuffle, if it would finish before a newcomer had connected to all the others.
- **Result.** The benchmark of 25,000 workers opened about 300,000 connections instead of four million. The price is that a lost worker takes more tasks with
  it.
- **Status.** [Replaced](../shares.md) by a limit on the workers of each stage, in [`policy/shuffle`](../../crates/core/scheduler/src/policy/shuffle.rs). The sections on the `home` benchmark are history: the way in which
  holders share an uplink has been [replaced](../fetching.md). Finishing early reducers first failed here, but is [now part of the design](../slowness.md).

To *dial* is to open a connection. `T` is a job's time with no checks, liars or churn, and the *price of trust* is its time with all three, over `T`.
`home` is a benchmark of 1 Gbase on 200 workers with uplinks of 2 Mbit/s, a fifth of whom are replaced during the job. [measuring.md](../../contributing/measuring.md) describes it.

## The problem
A dial costs each end 10 kB of uplink and 1.5 ms of CPU, and a shuffle connects every worker to every other. Whether that matters depends on the size of a piece:

- At full size a dial is a hundredth of a piece.
- In `home` the dials weigh over half as much as the data.
- In [the swarm](../swarm.md), with 25,000 workers and small reads, a piece is a hundred bytes. Four million dials came to 12,000 CPU-seconds.

The scheduler made this as bad as it could be. It gave each task to the idlest worker, which is always one that has yet to dial anybody.

## Options
| Option | Verdict |
|---|---|
| A cheaper connection | iroh has no setting for it, and a second transport would lose hole punching. |
| A two-level shuffle | It needs fewer dials, but sends every byte over a home uplink twice. Not built. |
| **Fewer workers, when pieces are small** | Chosen. |

The workers that already have a mapper or a reducer of the job are its *shuffle group*. A new task goes to the least loaded member, if that member could move the bytes of all its tasks
before an outsider had dialled the whole group. With `n` members, `B` bytes to shuffle and `d` bytes for a dial, a member has `B/n` to move and an outsider `n·d`. So the group stops growing near
`n = √(B/d)`, and there is no size to tune.

The rule does nothing where pieces are large, or while the group has under 32 members. Nor does it apply to users' modules, which may compute for hours on a few bytes.
The swarm now makes about 300,000 dials instead of four million. The price is that a lost worker takes up to eight mappers and eight reducers with it.

## Where the time of `home` went
When the rate limits began to count every byte on the wire, dials included, `T` rose from 29 s to 39. The extra bytes explained only part of that. We found four other causes:

| Symptom | Cause | Fix | `T` in seconds, one run each |
|---|---|---|---|
| 200 outputs were regenerated in a run with no faults. | A worker's rate limiter charged it for its own dials between the pieces that it sent. The 19 first mappers, which had the most readers, fell silent for so long that 8,500 requests timed out in two seconds. | With many readers waiting, only a little is charged at a time. Connections are kept for 25 s, not 10. | 39 to 34 |
| The last task, summarize, took 5 s. | It dialled 200 workers, for a kilobyte from each. | A piece that is smaller than a dial is fetched from a notary that has it. | (sealed runs only) |
| All mappers finished together, so the shuffle began late. | Notaries send input parts one after another. But a larger read buffer now held a whole part, and the last write of a part skipped that queue. | It queues too. | 41 to 37 |
| Every reducer waited for the same four workers. | There were 604 mappers for 200 workers, so those four had four mappers, and the rest three. | Input parts are cut 3% larger. | 37 to 33 |

The last fix makes the price of trust *worse*. It shortened only `T`, since in a sealed run the auditors were second holders, and had hidden the imbalance.

## Why the price of trust stayed above 1.4
**A price of 1.15 is out of reach in `home`, unless connections get several times cheaper.** Both runs are bound by the workers' uplinks. The sealed one sends 12% to 18% more pieces, for reducers that were lost, and 100 MB of tables.
Meanwhile its original workers dwindle from 200 to 140. A newcomer's uplink hardly helps, since joining the shuffle costs it and the others 4 MB, which is 16 s of that uplink.
That arithmetic alone gives 43 s against 33. On top of it, each worker that is lost near the end adds 5 s for repairs. That last part [could be shortened](tail.md).

## What failed
- **Serving early reducers first** (commit ec167d3, removed in the next), so that their tables would travel while later reducers
  fetched. The first reducer ended at 20 s instead of 30. But the job took 49.4 s against 50.7, which is within the noise, because tables and pieces
  share the same uplinks. `T` grew by 3 s, with 37 needless regenerations. We thought that it might pay at full size, where the notaries' link is
  the limit and stands idle for half an hour. But the scheduler of the time could not tell a reader that was waiting its turn from one that was being starved.
- **Keeping all repairs inside the group,** against letting newcomers take them until the first reducer is done. That took 56.6, 54.8 and 52.8 s,
  against 57.3, 52.1 and 53.1. We saw no difference, and kept the second.
