# Fitting a shuffle to the lines

- **Problem.** A shuffle was placed before any line was known, so it ended with its slowest uplink. Five times the volunteers made a terabyte only 1.35 times faster.
- **Decision.** Notaries time each uplink during a large upload. Mappers are apportioned to the rates, and the planner makes only as many reducers as are worth a dial.
- **Result.** Simulated, `homes` takes about 2.0 times its floor, where blind placement took 2.9. The 20 TB job takes 1.32 hours, against 2.0. `pilot` and `miniature` gained nothing, and may be 0.05 slower.
  **With real processes, [`miniature` has since become slower](runs/third-round.md#where-the-time-goes), and so has [the swarm](swarm.md#the-full-size-in-030).** This change may be the cause.
- **Status.** Current, in [`policy/shares`](../crates/core/scheduler/src/policy/shares.rs), [`policy/shuffle`](../crates/core/scheduler/src/policy/shuffle.rs) and
  [`throughput/timing`](../crates/core/scheduler/src/throughput/timing.rs).

**Every figure here is simulated,** as a multiple of the floor, and is the mean of three to eight seeds from 21 on. Seeds differ by 0.1, and by 0.4 on `homes` with liars. The options were tried one after another,
so compare only within a sentence. To repeat a run: `cargo run --release -p assay-sim --example profile -- homes 21 --leg calm`.

The simulator now closes a connection a second after its last request, and charges 4 kB to each end for a dial. That alone took `pilot` from 1.63 to 1.69. A timing is taken to be between 20% low and 5% high,
and a worker in a home to use 90% of its line. Those three are guesses.

The final code, on seeds 31 to 33, which played no part in tuning:

| | `homes` calm | With liars and churn | Half symmetric | No UDP | 400 homes | `pilot` | `miniature` |
|---|---|---|---|---|---|---|---|
| Median (worst) | 2.00 (2.01) | 2.31 (2.70) | 2.28 (2.29) | 1.99 (2.03) | 2.55 (2.56) | 1.75 (1.83) | 1.47 (1.49) |

## Timing
Nobody is timed on joining, which would cost 25,000 volunteers 100 GB whether or not a job came. Timing starts with an upload that has over 4 MB for each worker, and takes at most half of a notary's link,
since more would measure that link. On `miniature` that leaves room for none. The ledger keeps one timing for each account. No job waits for timings: until its own is in, a worker has one task at a time.

## Dealing the tasks
| Tried, on `homes` | |
|---|---|
| Blind, with each worker's next mapper clocked by its readers | 2.88 |
| Known rates, and each task to the worker that would deliver it soonest | 3.2 to 3.6 |
| Quotas by D'Hondt's method | 2.21 |
| And six mappers a worker in place of three | 2.16 |

**Knowing the rates made it slower at first.** The first few workers to be timed looked best, and sizes were guesses until the first output came. Quotas count tasks, and need neither.

- Exact quotas for reducers left the last ones to the slowest lines (`pilot` 1.84, against 1.64 with none). With no quota, an idle line of 20 kB/s got one, and 400 homes waited 100 s for it. They now have half as much again as they need.
- Readers' reports dragged rates down while uplinks were busy with dials, which is just when tasks are dealt. Slow lines then got half as many mappers again as they should. Reports now move a timed rate five times more slowly.
- Each reducer costs every holder a dial, and the job ends with one table going up one line. The sum is least at the square root of the tables' bytes over a dial's, and the lines' speed cancels out.

## At full size
On `tenth`, a tenth of the job and fleet, with coarser graph tasks:

| Mappers, scaled to full size | 2,000 | 2,000, each run twice | 4,000, twice | 8,000 |
|---|---|---|---|---|
| Over the floor (worst) | 2.28 (2.69) | 2.02 (2.05) | 2.02 (2.09) | 2.28 (2.36) |

So **more mappers do not pay where the notaries' link is the limit:** there are only more holders to lose. The planner goes beyond 2,000 only if the lines are too slow to keep that link full. At 8,000 the piece tables are
640 MB by arithmetic, which a notary's cache holds. The leader's memory at that width has not been measured.

Those twins started together, from parts that workers had prefetched. Now they do so only if the notaries' links are wider than all uplinks, and otherwise the second reads its input from the first.
Two full-size runs, one each way and neither of the final code, took 4,780 and 4,755 s. The upload is 2,078 s of that, and the notaries' inbound link is full for about 1,600 more.

Having notaries run the last lost reducers took `tenth` from 2.06 to 2.02. It made `miniature` slower until it allowed for the tables that were queueing for the same link.

## What did not help
- Reading fewer tables at once: 2.02 either way.
- Having a notary run a last reducer whose table is merely slow: no change on `pilot`.
- Keeping mappers' outputs until every reducer is proven changed no mean that I could measure. It stays, since it removes a wait from the worst case.

## What went, and what stays
The shuffle group, batches of neighbouring tasks ([since put back](swarm.md#tiny-tasks)), turns of reading, the clocking of mappers and audits for a second holder are gone. Two rules for tiny pieces stay: reducers wait for all mappers, and a stage uses
no more workers than its bytes are worth. Without them a swarm of 2,000 by 2,000 would make four million dials. The scheduler has grown all the same, by timing, quotas and forwarding.

## What is left
[A later entry](balance.md) takes up the tails. Since then, too, mappers run twice only where workers leave, and the second run always follows the first.

The margins of the simulator's tests on `pilot` are thinner than its seeds differ. Several constants here were settled with those tests in view, after other seeds had shown no difference.
With liars and churn, `homes` ends with a tail of redone reducers, and its worst seed took 3.7. That one gave two reducers to a newcomer on a very slow line, which is now doubted until it is timed.
