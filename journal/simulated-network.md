# A simulator that runs the real reader

**Problem.** The simulator ran the real ledger and scheduler, but a hand-written imitation of the reader, over links
that served requests first come, first served. It reported a calm grid where real processes regenerated 627 outputs in
a job of 356 tasks.
**Decision.** The code that decides what to ask of whom is a crate without I/O, `assay-fetch`, and the simulator runs it
over a network that is modelled chunk by chunk.
**Result.** With the old rules, the simulator shows the same storm as real processes, and its times are within about 10%
of theirs on calm runs.
**Status.** Current.

## Why the old model could not see the storm

A real uplink shared itself evenly among all its readers, so with 120 of them each saw a crawl, and after two minutes
complained. The old model gave each request the whole link in turn, and let a reader peek at every holder's queue. Both
the sharing and the reader's reaction to it were missing, and the storm is made of exactly those two.

## The model

Each uplink sends one chunk at a time, of a tenth of a second or so, to the first request in its policy's order. The
chunk also queues on the reader's downlink, and the request gets no other until it has arrived. A request costs a round
trip, and a new connection one more and 10 kB of each uplink. Headers and acknowledgements add 8%.

Fluid max-min sharing was the alternative, and was not built: it needs a global solve at each change, and cannot run a
real queueing policy, which decides chunk by chunk.

Left out: packet loss and congestion control, the notaries' traffic among themselves, queries for piece names, and
memory limits.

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
