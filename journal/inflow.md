# How many outputs a notary reads at once

- **Problem.** `miniature` with liars and churn had gone from 1.38 times its floor to 1.94 and 2.05. The notaries read all 204 tables at once, so none was sealed for half a minute, every holder looked slow, and tables were made again.
- **Decision.** A notary starts another read only while those under way could bring less than twice what its link carries ([`policy/inflow`](../crates/core/scheduler/src/policy/inflow.rs)). Lines are no longer timed once a job's mappers are done.
- **Result.** 1.33 and 1.42, against 1.51 without it on the same day and seed. The links allow 1.25. [performance.md](../docs/performance.md) has the figures of the final code.
- **Status.** Current. It needs `notary_link_mbit` in `grid.toml`. Without that, only the notary's slots bound its reads, as before.

## The roofline
All input must leave the notaries before any table exists, and every table must come in before the job ends. So the two directions of their link cannot overlap.

| | MB | Seconds at 50 Mbit/s |
|---|---|---|
| Input, out | 1,005 | 161 |
| Tables, in | 287 | 46 |
| Shards, in | 132 | 21 |
| In all | | **228**, which is 1.25 times the floor of 182 |

## What each change gained
One run each of `assay lab bench miniature --legs hostile --seed 4305`, with a development build, on a machine that was busy with other work.

| | Seconds | Over the floor | Upload | From the last mapper to the end | First table sealed, after the last mapper | Regenerated |
|---|---|---|---|---|---|---|
| Before | 275 | 1.51 | 6 | 95 | 42 | 146 |
| Reads fitted to the link | 258 | 1.42 | 11 | 77 | 6 | 109 |
| And no timings after the mappers | 241 | 1.33 | 7 | 73 | 8 | 90 |

The first change gains 18 s. The second gains at most 4: the rest of the last row is in the mappers' phase, where the link was 99% full instead of 95%, because by chance no line was timed at all.
In the last row, both directions of the link are full from the tenth second to the end.

## Why reading everything at once is slower
The link is just as full either way, so we first thought that the order could not matter. But when 204 tables share it evenly, they all arrive at the end. Then:
- a holder that leaves takes a half-read table with it, and its reducer needs all the mappers' outputs again, of which churn has taken more with every second;
- a forged table is found last, and its repair has nothing to hide behind;
- each holder is measured at a twentieth of its line. The fleet's typical rate sank from 450 to 107 kB/s in a calm run, and outputs were copied from holders who were not at fault.

## What a stalling holder can do
A read counts for its size over half of its age, once that is less than a good line's rate. So a holder who stalls takes half of a place after four times the honest time, and a tenth after twenty times. It needs no timer.

## Wrong guesses
- That timings are useless once the mappers are done. Where the uplinks are scarce, newcomers take over lost work, and without their timings one seed of simulated `pilot` took 1.79 times its floor, over its limit of 1.75. Both rules now apply only where all uplinks together carry more than twice the notaries' link.
- That the stage's peak rate was inflated, so that the link never seemed congested. It was right to within 8%.
- That the loop of copies was always there. A calm run made none, and took 1.55 on a starved machine. The runs of 1.94 and 2.05 were the worst case, with churn.

## Not tried
Finding the link's rate from what arrives, as BBR does. It would cost a ramp of several measuring windows in every job, and an operator knows the link.
