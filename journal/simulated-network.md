# A simulator that runs the real reader

- **Problem.** The simulator ran the real ledger and scheduler, but a hand-written imitation of the reader, over links
  that served requests first come, first served. It reported a calm grid where real processes regenerated 627 outputs in
  a job of 356 tasks.
- **Decision.** The code that decides what to ask of whom is a crate without I/O, `assay-fetch`, and the simulator runs it
  over a network that is modelled chunk by chunk.
- **Result.** With the old rules, the simulator shows the same storm as real processes. With the new ones, it is 2 to 13%
  faster than six real runs.
- **Status.** Current.

[The glossary](../docs/glossary.md#measuring) defines *floor* and *leg*. The *storm* is [the old scheduler's](slowness.md#how-we-knew) endless regeneration of outputs whose honest holders were merely busy.

## Why the old model could not see the storm

A real uplink shared itself evenly among all its readers, so with 120 of them each got very little, and after two minutes
reported its holder as too slow. The old model gave each request the whole link in turn, and let a reader peek at every holder's queue. Both
the sharing and the reader's reaction to it were missing, and the storm is made of exactly those two.

## The model

Each uplink sends one chunk at a time, of a tenth of a second or so, to the first request in its policy's order. The
chunk also queues on the reader's downlink, and the request gets no other until it has arrived. A request costs a round
trip, and a new connection one more and 10 kB of each uplink. Headers and acknowledgements add 8%.

Fluid max-min sharing was the alternative, and was not built: it needs a global solve at each change, and cannot run a
real queueing policy, which decides chunk by chunk.

Left out: packet loss and congestion control, the notaries' traffic among themselves, queries for piece names,
memory limits, and skew: all of a stage's pieces have one size.

## The storm, before it was cured

The old scheduler and the old planner, unchanged. Real figures are from one run each, and simulated ones from seeds 1
to 3. Nothing was fitted: these are the model's first runs.

    cargo run --release -p assay-sim --example profile -- saturated 1
    cargo run --release -p assay-sim --example profile -- pilot 1 --leg calm

| Set-up | Real seconds | Simulated | Real regenerations | Simulated | Input sent, real | Simulated |
|---|---|---|---|---|---|---|
| 40 equal workers, 3 Gbases | 855 | 920, 900, 868 | 627 | 565, 576, 643 | | 4.9, 4.9, 5.2 |
| `pilot`, unchecked | 518 | 535, 475, 453 | 282 | 247, 162, 184 | 2.6 | 2.4, 1.9, 1.9 |
| `pilot`, sealed and calm | 616 | 672, 533, 556 | 302 | 284, 156, 162 | 2.6 | 2.4, 1.8, 1.9 |
| `pilot`, liars and churn | 663 | 723, 698, 605 | 417 | 619, 614, 357 | 3.5 | 4.7, 4.6, 3.4 |
| `miniature`, unchecked | 215 | 229, 222, 227 | 0 | 0, 0, 0 | 1.0 | 1.0, 1.0, 1.0 |
| `miniature`, liars and churn | 335 | 426, 465, 451 | 79 | 189, 236, 201 | 2.0 | 2.3, 2.5, 2.4 |

In the first, notaries ran 67 tasks for real, and 54, 77 and 106 in simulation. As in the real run, nothing is
regenerated for two minutes. The last row is a third too slow, and the cause was not looked for. The real set-ups were
only like the profiles, and did not have the same lines or the same churn.

These runs need the commit "Run the real fetch planner in the simulator", where `saturated` is called `forty`.

## Against real runs of the new design

`--like` takes a real run's widths and bytes, and the seed gives the same lines. Times are from the end of the upload,
since the real uploads were short of CPU. The overhead of 8% was measured long before, and nothing was fitted to these.

    assay lab bench saturated --seed 1 --json > real.json
    cargo run --release -p assay-sim --example profile -- saturated 1 --leg calm --like real.json

| Run | Real seconds | Simulated | Error | Real regenerations | Simulated |
|---|---|---|---|---|---|
| `pilot`, seed 1, unchecked | 265 | 230 | -13% | 56 | 11 |
| `pilot`, seed 1, calm | 274 | 260 | -5% | 36 | 17 |
| `pilot`, seed 1, liars and churn | 332 | 296 | -11% | 116 | 92 |
| `saturated`, seeds 1 to 3 | 442, 445, 452 | 435, 431, 432 | -2, -3, -4% | 7, 6, 15 | 13, 25, 13 |

The simulator is always on the fast side. The real `pilot` ran on cores that were three quarters busy, and on a scheduler
a few commits older, so its 56 regenerations against 11 are not explained. [The terabyte](runs/terabytes.md#the-simulator-against-it) is
compared in its own entry.

## The upload, and what a run costs

Every simulated time includes the upload. It takes the longest of three: the client's cores at 2 ns a base, the notaries'
at 5 ns, and for `tidewater` the notaries' link. With 16 cores at the client, 20 TB are bound by 10 Gbit/s, and take 32
minutes. No work overlaps the upload.

A `pilot` is simulated in about two seconds, and the full size, with 4 million pieces, in 11 minutes on a shared core and
1.3 GB. The old model was much quicker, but ran neither the reader nor the uplinks' queues.

## Attacks

Two of 100 workers attack, and hang up whenever they are idle in the hope of seeming new. `second` takes 1.3 s when
calm, so its target is 32 s. `ten-minutes` takes 496, 540 and 568 s on seeds 1 to 3, so its targets are 774 s and more.
All figures are simulated, and are the worst of eight and of three seeds. `tests/targets.rs` holds them to the target.

    cargo run --release -p assay-sim --example profile -- ten-minutes 1 --rejoin --attack stall

| Attack | `second` | `ten-minutes` |
|---|---|---|
| Withhold; starve one reader in 16 | 11; 5 | 617; 612 |
| Send at 140 B/s; at 21 kB/s; for 3 s in each minute | 10; 5; 10 | 559; 542; 595 |
| Slow down as a transfer ends; as the stage ends | 11; 8 | 691; 575 |
| Claim a table 1,000 times its size, and send it at 21 kB/s; at full speed | 5; 5 | 620; 642 |
| Pad a table; respell pieces; confess late | 6; 5; 1 | 587; 564; 554 |
| Stall; stall in reducers only; read slowly | 15; 10; 9 | 717; 727; 556 |
| Report everything missing; everything received; blame honest holders | 1; 15; 15 | 621; 676; 674 |
| One withholds, and its friend reports everything received | 17 | 695 |

One case is outside the target. If a stage has a single task, its producer claims a huge output and then stalls at the
tasks that read it, a job of ten seconds takes 575. No median protects the estimate there, only a cap of 16 times the
task's input. The k-mer job's notaries refuse such a table at once, which the simulator does not model. A user's
pipeline has no such limit.

## A test for every rule

Half of the old scheduler's special cases could be switched off without any test noticing. So the new scheduler's rules
were put behind switches, in a scratch copy, and switched off one at a time. `tests/policies` has a story for each
rule that the other tests did not guard. Of 79 switches, 78 now fail a test. The one that does not keeps a holder from being
asked to copy its own output, which other rules seem always to prevent first. The switches covered `policy` and the
accounts' records, and only some of the arithmetic in `step` and `state`. [Mutation testing](runs/mutation-testing.md) later went further.

Writing those stories found more than the profiles had:

- A task could wait for ever, once every worker who might take it was late with it already.
- One short burst in each minute kept a slow holder from ever being replaced.
- Idle workers that had never been measured held the typical uplink at its assumed value. On a fleet of slower lines all
  looked slow, and on a faster one a slow holder never did.
- An auditor with a full disk gave up, and so sent a task to a notary.
- At full size, and only there, the new rule had a storm of its own. A table's 198 shards queued on one uplink, and were
  copied one by one: 24,844 regenerations in a calm tenth of the job. The `tenth` profile keeps the tasks at their full
  size, and shows it in half a minute.

## Wrong guesses

- The first sizes were those of even reads, at 0.67 bytes of shuffle a base. `natural` reads have 0.5, so the floor was a
  third too high, and every ratio to it too kind.
- A wrong input was meant to spoil a random piece of its reader's output. The number that chose it was always odd, so in
  a task of two pieces it was always the witness, and the lie went no further. A story about lies that meet showed it.
- The first full-size run took five minutes for half of the job. Much of it was the real reader, which kept reviewing
  queued requests although it had nobody left to ask. It no longer does.
