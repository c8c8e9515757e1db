# The third round's benchmarks

- **Problem.** Version 0.2.0 did 11% of the job of [`homes`](../homes.md) in seven times its floor. The round rebuilt how bytes travel and who shuffles, and set itself figures to reach.
- **Result.** At 2481477, `homes` finishes in 2.1 to 2.6 times its floor, with 1.2 to 1.3 bytes on the wire for each of payload. **`miniature` took 1.94 times its floor, where 0.2.0 took 1.38.**
- **Status.** Current, and thin: no figure rests on more than two runs, and none was run alternately with 0.2.0. We ran out of time. [Later runs](../four-hundred-homes.md) replace those of `homes`.

All runs are of release builds on a machine of 32 cores. Every job that finished had the reference's root. A job that was stopped has no root to check.
Most shared the machine with each other, on separate cores. **Every run of `homes` here reports that the machine was the limit:** the cores were seldom full, but over 2% of the packets were held 20 ms too long.
[The governor](../governor.md) takes 15 ms for a queue, so that may cost time. We did not show that it does.

## The aims, at 2481477

| Figure | 0.2.0, from earlier runs | Aim | Runs | Verdict |
|---|---|---|---|---|
| `homes` over its floor, calm | not finished at 7 | 2.2 | 2.59, 2.10 | Missed in one of two |
| With liars and churn | not run | 2.6 | 2.43 | Met, in one run |
| Wire over payload: calm; with liars and churn | over 4.3 | 1.3 | 1.22, 1.20; 1.297 | Met |
| Packets lost at the lines | 0.5% | 1% | 0.3%, 0.2%; 0.3% | Met |
| The owner's added delay at p95, ms | 183 | 60 | 57, 63; 76 | Missed in two of three |
| Sent by the operator over the input, calm | over 11 | 1.7 | 1.76, 1.62 | Missed in one of two |
| 400 homes, calm | not finished at 5.7 | 2.8 | An earlier build was not finished at 3.25 | Not measured; missed by that build |
| Half of the NATs symmetric | | 2.2 | 3.39, on 40 homes | Missed at that size; not measured on 150 |
| No UDP | | 2.2 | 2.84, on 40 homes | The same |
| `pilot`, with liars and churn | 1.72 | 1.6 | 1.77 | Missed |
| `miniature`, with liars and churn | 1.38 | 1.35 | 1.94 | **Missed, and worse than before** |
| 2% hostile; a worker's memory; the simulator within 15% | | | | Not measured here |

## Every run of `homes`

    assay lab bench homes --seed 4301 --legs calm
    assay lab bench homes --seed 4301 --legs hostile --t 191.5
    assay lab bench homes --seed 4303 --legs calm --workers 40 --bases 1300M --symmetric 50
    assay lab bench homes --seed 4303 --legs calm --workers 40 --bases 1300M --symmetric 0 --no-udp 100

| Leg | Seed | Cores | Seconds | Floor | Wire | Operator | p95, ms | Made again | Late packets |
|---|---|---|---|---|---|---|---|---|---|
| Calm | 4301 | 20 | 191 | 74 | 1.22 | 1.76 | 57 | 29 | 9% |
| Calm | 4302 | 20 | 154 | 73 | 1.20 | 1.62 | 63 | 28 | 6% |
| Hostile: 3 convicted, 28 replaced | 4301 | 20 | 181 | 74 | 1.30 | 1.97 | 76 | 327 | 6% |
| 40 homes, half symmetric | 4303 | 4 | 193 | 57 | 1.16 | 2.58 | 50 | 20 | 16% |
| 40 homes, no UDP | 4303 | 4 | 161 | 57 | 1.20 | 3.57 | 40 | 6 | 30% |
| *Earlier build,* calm | 4101 | 16 | 259 | 71 | 1.24 | 2.05 | 45 | 49 | 15% |
| *Earlier build,* hostile: 64 replaced | 4101 | 16 | stopped at 278, 99% done | 62* | 1.65* | 2.60 | 45 | 545 | 13% |
| *Earlier build,* 400 homes at 5/1, 10G | 4101 | 32 | stopped at 307, 68% done | 94* | 1.33* | 2.10 | 71 | 222 | 8% |

\* From an estimate of the payload, which was 13% too low in the runs that finished. The earlier build is 4f597ce with a draft of 9069991.

The hostile leg was faster than the calm one on the same lines, so runs differ by more than liars and churn cost. The slower calm run had the busiest neighbours.

Two more calm runs were on another machine, with a development build of 9069991, beside other work. It held almost no packet too long, and the uplinks stayed 88 to 94% full through most of the shuffle.

| Homes | Seed | Over the floor | Wire | Operator | p95, ms | Late packets |
|---|---|---|---|---|---|---|
| 30, with 1,200M bases | 1 | 1.60 | 1.15 | 1.51 | 91 | 0% |
| 150 | 4102 | 2.06 | 1.21 | 1.64 | 83 | 1.1% |

So late packets may well cost time, and they also flatter the owner's delay.

## Where the time goes

**`homes`, calm, seed 4301.** The input takes 35 s to arrive. From 40 to 100 s the uplinks are 71 to 85% full. Then holders finish one by one, and use falls to 3% at 150 s. No reducer can end before the last holder does,
so the tables go up only afterwards, in 20 s, and the last few tasks take 20 s more on idle lines. What is left to gain is in those two tails. In the earlier build the first lasted from 105 to 210 s.

**`miniature`** (seed 4305, 8 cores, 352 s, floor 182). All reducers had committed at 181 s, and at 302 s only 11 were proven. The workers sent the notaries 1.19 GB, where tables and result are 0.42.
There were 2,544 runs for 1,280 tasks, and 315 outputs were made again, nearly all after the reducers had committed. The cores were 38% busy. We have not found the cause.

The same seed, at 417b2d1 in a development build on the other machine, took 2.05 times its floor and showed a little more. The notaries read all 204 tables at once, with their link full, and sealed none for over two minutes.
By then the leader had had about as many outputs made again as there are tables. Nothing was forwarded, and the backstop had not acted. Our untested guess is a loop: holders who share the notaries' link look slow, their tables are
made again, a notary then asks both holders, and each gets less still. Reading fewer tables at once would break it. The simulator, which gives 1.47, does not show this.

**`pilot`** (seed 4304, 4 cores, 319 s, floor 180) used 78% of its uplinks, and made 87 outputs again.
