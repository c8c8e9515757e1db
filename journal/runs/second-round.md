# The second round against the first

- **Problem.** The second round changed the scheduler, the upload and the kernels. Its figures came from many commits, mostly on busy machines, and often without the old build beside them.
- **Decision.** Run the first round's last commit, 658607a, and the second's, 08be23d, alternately on an idle machine, on three fresh seeds, and publish every run.
- **Result.** A calm `pilot` takes 251 s where it took 529, and a small job beside it 1.4 s where it took 136. `saturated` regenerates 2 outputs where it did over 500. `miniature` meets its aims.
  **`pilot` misses two:** it takes 1.52 times the floor when calm and 1.72 with liars and churn, against 1.4 and 1.65. Short jobs gained little: `local` and `dispatch` are level,
  and in `home` only the unchecked leg is faster, so **its price of trust rose to 1.46.** **The trusted share is 0.91, against an aim of 0.5.**
- **Status.** Current.

[measuring.md](../../contributing/measuring.md) describes the benchmarks, and defines *floor* and *leg*. Both commits were release builds, on a 32-core AMD EPYC virtual machine without AVX-512
that ran nothing else. The seeds are 201, 202 and 203. Nothing here is simulated, no run was repeated, and every job that finished gave the reference's root.

## Jobs that last minutes
Median, and worst in brackets. Jobs were cancelled at 530 s to save time, which stopped seven of 658607a's and none of 08be23d's. [The first baseline](baseline.md) has none of these profiles.

| Profile | Figure | Aim | 658607a | 08be23d | |
|---|---|---|---|---|---|
| `pilot` | unchecked, s | | 417 (429) | 214 (237) | |
| | calm, s | | 529 (over 530) | 251 (275) | |
| | calm, over the floor | 1.4 | 2.89 or more | 1.52 (1.53) | **missed** |
| | calm, regenerated | 5% | 27% | 1.9% (2.0%) | met |
| | liars and churn, s | | over 530, every time | 280 (316) | |
| | liars and churn, over the floor | 1.65 | over 2.9 | 1.72 (1.75) | **missed** |
| | times that its input was sent | | over 3.3 | 1.43 (1.48) | |
| | price of trust | 1.4 | not known | 1.33 (1.37) | met |
| | a job of 1 MB beside any leg, s | 10 | 136 (156) | 1.4 (2.1) | met |
| `miniature` | unchecked, s | | 222 (257) | 187 (190) | |
| | liars and churn, s | | 335 (377) | 252 (252) | |
| | liars and churn, over the floor | 1.55 | 1.84 (2.07) | 1.38 (1.39) | met |
| | times that its input was sent | 1.25 | 1.95 (2.06) | 1.14 (1.14) | met |
| | price of trust | | 1.47 (1.55) | 1.33 (1.35) | |
| `saturated` | seconds | | over 530, every time | 415 (436) | |
| | regenerated | nearly 0 | over 550 (613) | 2 (5) | met |

**Against [the figures from the middle of the round](../slowness.md#figures),** `pilot` is faster than their medians of 1.60 and 1.83 times the floor, and a little slower than their one undisturbed seed's 1.47 and 1.68.
That seed had a longer floor, about 197 s. In seconds above the floor it took about 93 and 135, and these three take 82 to 89 and 114 to 135. The seeds differ, so this shows no loss, but cannot rule out one of a few percent.

Each build is held against the floor of its own bytes, and that of 08be23d is about 7% shorter in `pilot`.

```sh
# NEW is the binary of 08be23d. BUILD is that of 658607a, and then NEW, for each seed.
run() { $NEW lab bench "$@" --binary $BUILD --seed $seed --json --cache reads; }
run pilot --small-job --side-by-side --limit 530 &
(sleep 30; run miniature --legs unchecked,hostile --side-by-side --limit 500) &
wait
run saturated --limit 530
```

**The legs shared the machine, and not quite evenly.** To save time, both builds' `saturated` ran at once, beside 658607a's other five legs. So the cores were 46 to 87% busy in the old build's turns, and 37 to 73% in the new one's.
`miniature` and the reads were kept in a file system in memory, as the disk was too small. With the legs side by side, churn is paced by 1.25 times the estimated floor, and not by `T`.

**Noise.** In the three turns of 658607a, the machine's cores waited for their host for 2,216, 937 and 49 s in all. In those of 08be23d they waited 1,275, 65 and 4 s. So seed 203 was undisturbed, and seed 201 lost about an eighth of its CPU.

### Every run
A cancelled job's figures are those that it had reached. Every hostile leg had 4 convictions, and 4 to 12 lies. *Cores* is how busy the whole machine was.

| Leg | Build | Seed | Seconds | Upload, s | Floor, s | Over the floor | Regenerated, of tasks | Input sent, times | 1 MB job, s | Cores |
|---|---|---|---|---|---|---|---|---|---|---|
| `pilot`, unchecked | 658607a | 201 | 406.9 | 35.7 | 169 | 2.41 | 142 of 570 | 1.65 | 114 | 76% |
|  | | 202 | 428.8 | 30.7 | 178 | 2.42 | 158 of 571 | 1.71 | 136 | 60% |
|  | | 203 | 417.0 | 26.2 | 201 | 2.08 | 158 of 570 | 1.67 | 142 | 55% |
|  | 08be23d | 201 | 204.7 | 5.8 | 157 | 1.31 | 16 of 950 | 1.10 | 1.1 | 71% |
|  | | 202 | 213.6 | 4.5 | 165 | 1.30 | 23 of 950 | 1.10 | 0.4 | 50% |
|  | | 203 | 237.1 | 4.2 | 186 | 1.28 | 14 of 950 | 1.08 | 2.0 | 45% |
| `pilot`, calm | 658607a | 201 | 488.4 | 38.0 | 169 | 2.89 | 119 of 570 | 1.60 | 156 | 67% |
|  | | 202 | 529.4 | 31.3 | 178 | 2.98 | 155 of 571 | 1.74 | 152 | 52% |
|  | | 203 | cancelled at 530 | 25.6 | 201 | over 2.64 | 154 of 570 | 1.70 | 146 | 46% |
|  | 08be23d | 201 | 239.2 | 6.4 | 157 | 1.53 | 9 of 950 | 1.13 | 1.4 | 67% |
|  | | 202 | 251.0 | 6.1 | 165 | 1.52 | 19 of 950 | 1.15 | 1.1 | 47% |
|  | | 203 | 275.5 | 5.4 | 186 | 1.48 | 18 of 950 | 1.14 | 2.1 | 42% |
| `pilot`, hostile | 658607a | 201 | cancelled at 530 | 38.7 | 180 | over 2.94 | 334 of 570 | 3.35 | 87 | 63% |
|  | | 202 | cancelled at 530 | 32.0 | 176 | over 3.01 | 307 of 571 | 3.13 | 53 | 52% |
|  | | 203 | cancelled at 530 | 27.0 | 192 | over 2.77 | 299 of 570 | 3.38 | 96 | 46% |
|  | 08be23d | 201 | 280.0 | 6.3 | 166 | 1.69 | 101 of 950 | 1.48 | 1.4 | 59% |
|  | | 202 | 279.2 | 6.2 | 162 | 1.72 | 71 of 950 | 1.38 | 1.5 | 43% |
|  | | 203 | 315.9 | 5.4 | 181 | 1.75 | 82 of 950 | 1.43 | 1.8 | 37% |
| `miniature`, unchecked | 658607a | 201 | 256.7 | 40.7 | 182 | 1.41 | 7 of 1,187 | 1.03 | | 87% |
|  | | 202 | 222.3 | 21.8 | 182 | 1.22 | 0 of 1,187 | 1.01 | | 76% |
|  | | 203 | 216.9 | 20.5 | 182 | 1.19 | 0 of 1,187 | 1.01 | | 66% |
|  | 08be23d | 201 | 190.0 | 5.5 | 182 | 1.04 | 2 of 1,187 | 1.03 | | 73% |
|  | | 202 | 187.3 | 2.6 | 182 | 1.03 | 0 of 1,187 | 1.01 | | 51% |
|  | | 203 | 187.1 | 2.7 | 182 | 1.03 | 0 of 1,187 | 1.01 | | 48% |
| `miniature`, hostile | 658607a | 201 | 376.9 | 30.8 | 182 | 2.07 | 85 of 1,187 | 2.06 | | 78% |
|  | | 202 | 325.3 | 24.8 | 182 | 1.79 | 68 of 1,187 | 1.85 | | 67% |
|  | | 203 | 335.3 | 21.8 | 182 | 1.84 | 91 of 1,187 | 1.95 | | 60% |
|  | 08be23d | 201 | 252.2 | 5.8 | 182 | 1.39 | 62 of 1,187 | 1.14 | | 58% |
|  | | 202 | 248.7 | 3.6 | 182 | 1.37 | 50 of 1,187 | 1.14 | | 43% |
|  | | 203 | 251.7 | 3.4 | 182 | 1.38 | 44 of 1,187 | 1.11 | | 41% |
| `saturated`, calm | 658607a | 201 | cancelled at 530 | 19.0 | 306 | over 1.73 | 545 of 381 | 4.75 | | 63% |
|  | | 202 | cancelled at 530 | 18.3 | 303 | over 1.75 | 613 of 381 | 5.23 | | 52% |
|  | | 203 | cancelled at 530 | 13.1 | 308 | over 1.72 | 550 of 381 | 4.96 | | 46% |
|  | 08be23d | 201 | 436.1 | 2.4 | 294 | 1.48 | 5 of 760 | 1.08 | | 73% |
|  | | 202 | 414.8 | 2.2 | 294 | 1.41 | 2 of 760 | 1.04 | | 61% |
|  | | 203 | 411.1 | 1.6 | 295 | 1.39 | 0 of 760 | 1.03 | | 55% |

The worst error of 08be23d's ETA, over the job's whole time, was 9 to 11% in `pilot`, 12 to 13% in `miniature`, and 5 to 6% in `saturated`.

## Short jobs
These ran one at a time, on a second machine of the same kind. Median, and worst in brackets. The first baseline, 6bafacd, was [measured earlier](baseline.md), on other seeds and with link limits that counted only payload.

| Profile | Figure | Aim | 6bafacd | 658607a | 08be23d | |
|---|---|---|---|---|---|---|
| `local` | `cpu_vs_kmc` | 1.25 | 1.40 (1.52) | 0.79 (0.83) | 0.79 (0.98) | met |
| | `wall_vs_kmc` | 2.0 | 0.83 (0.91) | 0.55 (0.58) | 0.62 (0.66) | met |
| | `trusted_cpu_vs_kmc` | 0.25 | 0.61 (0.66) | 0.31 (0.33) | 0.31 (0.38) | **missed** |
| | `reference_cpu_vs_kmc` | 0.75 | 0.43 (0.46) | 0.35 (0.36) | 0.36 (0.38) | met |
| | `trusted_share` | 0.5 | | 0.90 (0.91) | 0.91 (0.97) | **missed** |
| Reads at 2x coverage | trusted share | | | 0.80 (0.81) | **1.02 (1.08)** | |
| `dispatch` | `tasks_per_s` | 10,000 | 24,100 (23,400) | 19,300 (17,900) | 19,700 (17,300) | met |
| `home` | unchecked, s | | 29.6 (30.0) | 36.0 (41.2) | 30.7 (33.8) | |
| | sealed, with liars and churn, s | | 39.5 (44.2) | 45.7 (47.8) | 44.9 (49.0) | |
| | `price_of_trust` | 1.5 | 1.32 (1.49) | 1.21 (1.42) | **1.46 (1.47)** | met, but worse |
| | `t_vs_floor` | 1.5 | 1.18 (1.19) | 1.43 (1.57) | 1.25 (1.38) | met |
| | `work_ratio` | 1.6 | 1.29 (1.36) | 1.25 (1.42) | 1.29 (1.30) | met |
| | `trusted_bytes_per_fastq_byte` | 0.6 | 0.37 (0.37) | 0.38 (0.39) | 0.27 (0.28) | met |
| `swarm` of 2,000 | seconds for all three legs | | over 150 | 53 (53) | 50 (67) | |
| | a coordinator's memory, MB | | | 290 (293) | 324 (328) | |

**`home` is about a tenth slower than [in the middle of the round](../slowness.md#figures),** when its legs took 27.3 and 40.3 s. But 658607a is 3 to 8% slower here than it was then, too, so the machine explains a part.
We did not run that commit beside this one, and cannot say whether it explains all. The price of trust was 1.45 then.

**Noise.** The cores waited for their host for 391, 548 and 184 s in the turns of 658607a, and for 1,049, 35 and 184 s in those of 08be23d, whose first turn was twice as long. KMC's own CPU ranged from 20.6 to 27.4 s.
So differences of a tenth in `local`, `dispatch` and `swarm` mean nothing here.

```sh
$NEW lab bench local --binary $BUILD --seed $seed --json
$BUILD lab bench dispatch --seed $seed --json
$BUILD lab bench home --legs unchecked,sealed --seed $seed --json
$BUILD lab bench swarm --workers 2000 --seed $seed --json
$NEW lab reads --bases 15G --share 0/15 --seed $seed --out low.fq
```

The last makes a billion bases at 2x coverage, with 0.5% errors. (Those in [kernel-cpu.md](../kernel-cpu.md) had 2%.) No profile uses them, so we submitted them to `lab up --workers 8` on eight cores,
and divided the CPU of `job submit`, the notaries and the coordinators by that of `assay reference`.

### Every run
| | 658607a: 201 | 202 | 203 | 08be23d: 201 | 202 | 203 |
|---|---|---|---|---|---|---|
| `local`, s | 3.11 | 3.36 | 2.41 | 2.99 | 3.18 | 3.50 |
| KMC, s | 5.42 | 6.14 | 4.63 | 6.00 | 5.12 | 5.30 |
| KMC, CPU s | 25.3 | 27.3 | 20.6 | 27.4 | 24.4 | 24.4 |
| `wall_vs_kmc` | 0.575 | 0.547 | 0.520 | 0.499 | 0.621 | 0.661 |
| `cpu_vs_kmc` | 0.827 | 0.791 | 0.778 | 0.751 | 0.787 | 0.978 |
| `trusted_cpu_vs_kmc` | 0.326 | 0.311 | 0.306 | 0.277 | 0.310 | 0.376 |
| `reference_cpu_vs_kmc` | 0.360 | 0.350 | 0.322 | 0.357 | 0.287 | 0.375 |
| Trusted share, plain | 0.860 | 0.674 | 0.760 | 0.969 | 0.868 | 0.840 |
| The reference's CPU s | 45.8 | 50.5 | 34.0 | 31.8 | 30.4 | 35.4 |
| Trusted share, gzip | 0.906 | 0.860 | 0.901 | 0.885 | 0.912 | 0.822 |
| The reference's CPU s | 44.7 | 50.6 | 38.7 | 40.6 | 32.0 | 37.4 |
| Trusted share at 2x | 0.795 | 0.757 | 0.809 | 1.017 | 0.917 | 1.082 |
| The reference's CPU s | 35.0 | 32.5 | 31.2 | 32.2 | 24.8 | 27.1 |
| `dispatch`, tasks a second | 17,869 | 19,297 | 23,719 | 17,293 | 19,723 | 19,988 |
| `home`, unchecked, s | 36.0 | 41.2 | 32.2 | 33.8 | 30.6 | 30.7 |
| sealed, s | 43.5 | 47.8 | 45.7 | 49.0 | 44.7 | 44.9 |
| `price_of_trust` | 1.210 | 1.159 | 1.421 | 1.452 | 1.461 | 1.465 |
| `t_vs_floor` | 1.425 | 1.567 | 1.278 | 1.376 | 1.249 | 1.251 |
| `work_ratio` | 1.253 | 1.110 | 1.421 | 1.295 | 1.292 | 1.182 |
| `trusted_bytes_per_fastq_byte` | 0.384 | 0.382 | 0.389 | 0.277 | 0.262 | 0.267 |
| lies | 6 | 6 | 6 | 6 | 6 | 4 |
| `swarm`, calm, s | 11.8 | 10.9 | 11.3 | 16.6 | 9.5 | 12.6 |
| rough, s | 13.1 | 11.9 | 13.2 | 16.3 | 11.1 | 11.4 |
| storm, s | 11.1 | 11.6 | 11.5 | 14.3 | 8.5 | 8.7 |
| the whole command, s | 53 | 51 | 53 | 67 | 46 | 50 |
| failover, s | 2.8 | 3.0 | 3.0 | 3.4 | 3.0 | 3.1 |
| a coordinator's memory, MB | 286 | 290 | 293 | 309 | 328 | 324 |

## Attacks on a short job
One run of 08be23d: `assay lab bench attacks --jobs short --parallel 5 --seed 203`. The calm job took 0.56 s, so the bound is 30.8 s. The liars struck in one or two jobs of each attack.

| Attack | `confess` | `three` | `reconnect` | `pad` | `respell` | `stall` | `silent` | `slow:21000` | `slow:140` | `sink` |
|---|---|---|---|---|---|---|---|---|---|---|
| Worst, s | 0.7 | 0.7 | 0.7 | 1.3 | 2.2 | 4.5 | 5.0 | 5.2 | 8.5 | 9.7 |

## What was not run
- **`intake` gave no figures here.** We allowed it 330 s, which was too little: it was stopped in its last part, and prints only at the end. We ran it afterwards on another machine of 32 cores, [without the old build](../intake.md#on-32-cores).
  The uploads of `pilot` above, 6 Gbases in eight gzip files, took 4 to 6 s against 26 to 39.
- For lack of time: the calm leg of `miniature`, `home` with every task run twice or with the leader killed, `local --shape hot`, and `attacks --jobs long`.
- `examples/kinship/run --bench` needs about 80 GB, and the machine had 79.
