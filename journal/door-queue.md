# A queue at the door

- **Problem.** Room went to whoever asked at the right moment. [Small jobs could starve a large one](bugs/small-jobs-starve-large-one.md), and [a restarting client could hold its claim for ever](bugs/restarting-client-keeps-claim.md).
- **Decision.** The ledger lists those that wait. A later upload passes the first only if that one still fits beside all that have passed it. Batch schedulers call this backfilling.
- **Result.** The first waits only for uploads and jobs that had their room before it was first. That takes no estimate of anybody's time.
- **Status.** Current, from format 6. See [`ledger/room/queue`](../crates/core/ledger/src/room/queue.rs).

## Options

These were compared by argument.

| Option | Verdict |
|---|---|
| Strictly in order | A job of a second would wait for days behind one that waits for a 20 TB job. |
| Reserve room for every waiter | A few large estimates would reserve the whole store, which is the same. |
| Let others pass for some minutes, and then nobody | A timer, and after it the same again. |
| A queue in the leader's memory | Any coordinator admits, parts ask through notaries, and an election would lose the order. |
| **Reserve for the first alone** | Chosen. Each gets to be first in turn. |

A client asks every 5 s. Its refusal is not logged as an order, since a copy of a request must get the first one's outcome. The coordinator logs a note of the place instead.

## Costs

- One small entry in the log for each waiter every few seconds, and a tick every two. A submitter has eight places, and further uploads wait without one.
- A client that is killed keeps its place for 20 s.
- If the first waits for a job that nobody can run, so do all that do not fit beside it, until somebody cancels that job.

## A job that outgrows its claim still fails at once

If another's result has taken the room, its submitter might delete that a second later. We weighed a period of grace, and did not build it. Nobody is admitted while a job waits, so every such failure would shut the door for that long, and no length is right.
The job had asked for more than it was promised, and keeps its input. It does wait for room that is sure to come, as from a backup's end.
