# Who is dead, and what is retried

- **Problem.** Fourteen rules decided that a peer was dead, and five of them applied in turn to one silent worker. The first fired after 1.6 s, and the other four were there to undo it.
  The last of those learned a waiting time for the whole fleet, so one worker that napped made a job under churn 15 times slower.
- **Decision.** One failure detector. Four missed heartbeats make a peer *suspect*, which only stops new work. Work ends with a closed connection, or after a lease of 30 s.
  It is redone sooner only when the silence has lasted as long as the redoing would. One retry budget bounds extra requests to a tenth of the successes.
- **Result.** With real processes, a napping worker costs 1.0 to 1.1 times the time. A PC that loses its power costs more than it did: about 5% of a simulated job, if all churn is of that kind.
- **Status.** Current, in [`liveness`](../crates/core/liveness/src/lib.rs), [`step/presence`](../crates/core/scheduler/src/step/presence.rs) and [`policy/redo`](../crates/core/scheduler/src/policy/redo.rs).
  It replaces [the earlier rule](replaced/silent-workers.md).

## What made it simple
Over QUIC, a killed worker and an overloaded one were both just silent, so every rule had to guess. [Over TCP](sessions.md), the system closes a killed process's connections.
Most departures are then known at once and for certain, and silence can be given the benefit of the doubt.

TigerBeetle showed the shape: one small pure file for each of the two questions. Its detector adapts to the intervals that it sees. Ours does not, since a hostile worker would choose them, and since
nothing is lost by suspecting too early.

| Went | Because |
|---|---|
| A runner hung up after four heartbeats. | That defeated all the gateway's patience. Now it keeps the connection, dials another coordinator meanwhile, and goes on with whichever speaks first. |
| A clock that skipped the coordinator's own stalls, with four constants | Each check of the detector counts at most one interval. An hour's freeze is one missed heartbeat. |
| Two multipliers of the heartbeat, and 15 s of lingering | A false suspicion now costs two small messages. It used to cost an inventory, and every source of every attempt sent again. |
| "Away" for six heartbeats; patience for outputs; half an attempt's age | One lease, and one comparison. |
| The link's own timeout | It uses the same detector. It does break at a suspicion, since Raft gives up on that node at the same time, and a broken link takes nothing from any runner. |

Silence is counted only while a read is waiting, so a coordinator that is too busy to listen suspects nobody.

## A lease alone was not enough
Our first version left a silent worker's work to the lease and to [the usual rule for slowness](slowness.md). We expected that to do. But that rule makes a copy only while uplinks are idle and no first try is queued,
and in a job of seven seconds it was too slow. So silence became a third kind of evidence for it. Simulated, with 24 workers of which one is replaced every 2 s, over 20 seeds:

| One worker is silent for | Lease and slowness | And redo what silence has outlasted |
|---|---|---|
| 8 s in 20 | 1.23 times the time | **1.10** |
| 8 s in 9 | 1.78 | **1.23** |

The new rule at first gave rivals while first tries were still queued, and an old test caught it piling them on the workers that remained. It now counts the wait in that queue, as the usual rule does.

With real processes: `assay lab up DIR --workers 24 --link 40/8 --churn 20/7`, six jobs of 60 Mbases and 145 tasks each way, and one worker stopped and continued by signals. The machine was busy. All roots agreed.

| Mean seconds | No naps | 8 s in 20 | 8 s in 9 |
|---|---|---|---|
| Before (4d8dca2, release build) | 7.2 | Six jobs had not ended after five minutes | not reached |
| Now (development build) | 4.3 | 4.8 | 4.4 |

## The price
A worker that loses its power or its line used to be given up after 1.6 s. Now its outputs are waited for as long as they take to make. Simulated `pilot`, eight seeds, time over the floor:

| Those who leave are | All killed | Half and half | All silent |
|---|---|---|---|
| Mean (worst) | 1.66 (1.73) | 1.68 (1.83) | 1.74 (1.95) |

The benchmarks' churn kills, and real volunteers will be somewhere in the middle. For a while the simulator's churn killed too, which made two failing tests pass.
[An independent reader judged that a weakening](runs/third-check.md#a-second-reader-on-three-more-tests), and it is all silent again.

## Three ways in which overload made work
- **Each inventory unloaded every program,** and an inventory followed each false alarm. Now a false alarm needs none, and an inventory keeps the programs of jobs for which the runner has work.
- **A worker that truly said that the notaries were unavailable went on probation.** We cannot simply believe it, or a worker could refuse tasks for ever at no cost. It is believed once a notary says the same, or more than one account in 16.
  The first few to say so are still put on probation.
- **A notary that missed four heartbeats lost all its attempts.** Now it keeps them, and they get rivals by the same rule as a worker's.

## The budget
Ten successes earn one retry, and so do four seconds. At most ten can be saved. A runner pays for each round of dials, so that even sessions which end as soon as they begin cannot make it spin.
A question to the coordinators pays for giving up early on a silent one. With 100 questions and two frozen coordinators, at most 12 more are sent in four seconds.

We first meant a question to fail when the budget was spent. But an election fails every question that is under way, and refusals cost the server nothing. So those are retried for free, three times over.
