# The benchmarks of 0.9.0

- **Question.** Is release 0.9.0 quicker than the round's start on real processes, and what got worse?
- **Answer.** `commons` takes 251 s, and the start was far from its end after 750. At a size that both finish it takes half the start's time, and so does `homes`. The swarm, `local` and the trusted share are as they were.
  Empty tasks are dispatched 8% slower, and the client uses more CPU. No job is within 1.2 times its roofline.

| Build | Commit |
|---|---|
| The baseline, the [first working version](baseline.md) | 6bafacd |
| The start, which is 0.8.0 with [the yardsticks](../yardsticks.md) | 7d0ad52f |
| Before the last day's changes | 0b7fd3c7 |
| The candidate for the release | ce325aed |

The builds ran in turn and on the same new seeds, on virtual machines of 32 cores (AMD EPYC, no AVX-512) that ran nothing else. Compare only within a table.
No run was repeated or left out, and **every job that ended gave the reference's root.** Each cell has the runs in the order of their seeds. A ratio is of the medians, and bold figures miss their aim or got worse.
[measuring.md](../../contributing/measuring.md) explains the figures.

    apt-get install nftables iproute2 kmc
    cargo build --release -p assay --bin assay      # in a checkout of each commit
    ulimit -n 20000

## The candidate
**Mends of what the last checks found came after ce325aed, and were not timed.** They are in the scheduler's evictions, the store's rules for slow notaries, and the notaries' downloads.

### `commons`
The start has no such benchmark, so the candidate's lab ran both builds.

    assay lab bench commons --legs hostile --binary BUILD --seed 921 --json      # and 922, 923; each again with --bases 1500M

| Full size: 4 Gbases | ce325aed | Median | Aim |
|---|---|---|---|
| Seconds | 251, 252, 247 | 251 | |
| Of those, the upload | 102, 102, 105 | 102 | |
| The roofline, s | 198, 199, 198 | 198 | |
| Over the roofline | 1.27, 1.27, 1.25 | **1.27** | 1.2 |
| The rest: further bytes; an idle link, s | 28, 28, 28; 25, 26, 22 | 28; 25 | |
| Over the floor | 2.09, 2.09, 2.06 | 2.09 | |
| Times that the input was sent | 1.145, 1.149, **1.156** | 1.149 | 1.15 |
| The notaries' share of the runs | 0.4, 0.3, 0.4% | 0.4% | 1% |
| ETAs within a quarter of the time left | 98, 98, 98% | 98% | 80% |
| Bytes a base over the link: in; out | 0.354, 0.354, 0.353; 0.174, 0.177, 0.174 | 0.354; 0.174 | |

The notaries' share counts runs, whatever their size, while its aim is by input bytes.

**The start did not finish at this size.** Its one run, with seed 921, came after the others, and we stopped it at 750 s as planned. Its outbound link was full, 372 mappers were running, and no reducer had finished.
The machine's cores were 11% busy. So the candidate takes less than 0.34 of its time, where the aim is 0.45. The smaller job, which both finish, misses that aim:

| 1.5 Gbases | The start | ce325aed | Ratio | Aim |
|---|---|---|---|---|
| Seconds | 222, 223, 217 | 108, 108, 111 | **0.49** | 0.45 |
| Of those, the upload | 92, 104, 83 | 42, 49, 43 | 0.46 | |
| The roofline, s | 112, 112, 112 | 76, 76, 77 | 0.68 | |
| Over the roofline | 1.99, 1.99, 1.95 | **1.43, 1.43, 1.44** | | 1.2 |
| Times that the input was sent | 2.11, 2.03, 2.03 | **1.22, 1.25, 1.22** | | 1.15 |
| The notaries' share of the runs | 1.7, 2.3, 2.3% | 0.7, 0.5, 0.7% | | 1% |
| ETAs within a quarter | 69, 56, 54% | **76**, 86, **72%** | | 80% |
| Workers replaced | 111, 111, 109 | 54, 54, 56 | | |

Churn goes by the clock, here and in `homes`, so the quicker job meets less of it.

### `homes`

    assay lab bench homes --legs hostile --t 110 --seed 931 --json      # and 932, 933

| | The start | ce325aed | Ratio | Aim |
|---|---|---|---|---|
| Seconds | 125, 115, 126 | 69, 64, 61 | 0.51 | 80 |
| The roofline, s | 91, 84, 92 | 38, 35, 38 | 0.41 | |
| Over the roofline | 1.37, 1.37, 1.37 | **1.84, 1.85, 1.61** | | 1.2 |
| Over the floor | 1.89, 1.89, 1.88 | **3.03, 3.05, 2.66** | | |
| Idle at the end, s | 14, 14, 16 | 19, 19, 12 | **1.3** | |
| Times that the input was sent | 1.80, 1.84, 1.70 | 2.25, 2.14, 2.17 | **1.21** | |
| Wire over payload | 1.29, 1.26, 1.27 | **1.38, 1.36, 1.37** | | 1.2 |
| The delay added to owners' traffic at p95, ms | 55, 56, 54 | 47, 48, 50 | 0.86 | 60 |
| Outputs made again | 7.5, 7.8, 7.5% | 4.6, 4.1, 4.4% | | |

### `local` and the trusted share

    assay lab bench local --seed 931 --json      # and 932, 933

| | The start | ce325aed | Ratio | Aim |
|---|---|---|---|---|
| Seconds | 2.71, 3.18, 2.68 | 2.58, 2.82, 2.83 | 1.04 | |
| The grid's time over KMC's | 0.55, 0.61, 0.57 | 0.55, 0.54, 0.58 | 0.97 | 2 |
| Its CPU over KMC's | 0.78, 0.83, 0.75 | **0.79, 0.81, 0.80** | 1.02 | 0.5 |
| The servers' CPU over KMC's | 0.26, 0.29, 0.25 | 0.24, **0.27**, 0.25 | 0.95 | 0.25 |
| The trusted share, on 2 Gbases: plain reads | 1.01, 1.04, 0.95 | **0.97, 1.04, 0.97** | 0.97 | 0.75 |
| The same with gzip | 0.83, 0.89, 0.85 | **0.82, 0.87, 0.88** | 1.03 | 0.75 |
| The client's CPU for those plain reads, s | 7.1, 8.4, 7.0 | 9.4, 10.3, 9.4 | **1.32** | |

Only the client's CPU differs by more than the start's range.

### The swarm, once
With [the command below](#the-swarm-of-25000) and seed 933, it took 98 s. Status took 41 ms at p99, work resumed 3.4 s after the leader's death, and the largest coordinator had 1,092 MB. The start did not run beside it.

## Before the last day's changes
**These figures are of 0b7fd3c7,** which lacks the last day's changes to the scheduler, the notaries and the client.

### 400 homes

    assay lab bench homes --workers 400 --link 5/1 --bases 10G --legs hostile --t 205 --seed 911 --json      # and 912, 913

| | The start | 0b7fd3c7 | Aim |
|---|---|---|---|
| Seconds | 251, 220 | 163, 151, 174 | 220 |
| The roofline, s | 152, 146 | 75, 67, 68 | |
| Over the roofline | 1.65, 1.50 | **2.17, 2.24, 2.55** | 1.2 |
| Over the floor | 2.39, 2.17 | **3.84, 4.08, 4.65** | 2.2 |
| Idle at the end, s | 49, 35 | **56, 43, 76** | |
| Times that the input was sent | 1.96, 1.82 | **2.37, 2.52, 2.30** | |
| Wire over payload | 1.42, 1.36 | **1.60, 1.64, 1.61** | |
| The delay added to owners' traffic at p95, ms | 54, 56 | 55, 54, 58 | 60 |
| Workers replaced | 98, 86 | 64, 59, 68 | |
| The machine's cores in use | 75, 78% | 65, 67, 58% | |

The two pairs took 0.65 and 0.69 of the start's time. The start's third run was not begun, for want of time. The ratios rose because the bytes halved, while the idle end grew: it is now about a third of the job.
The lab reported `machine_was_the_limit` in all five runs, so separate machines might give other times. The start took less here than the 303 s of [0.5.0](fifth-release.md), from which the aim was set, and nearly met the aim itself.

### The swarm of 25,000

    assay lab bench swarm --legs rough --t 110 --seed 901 --json      # and 902, 903

| 400,388 tasks, with liars, churn and a killed leader | The start | 0b7fd3c7 | Ratio | Aim |
|---|---|---|---|---|
| Seconds | 107, 95, 135 | 100, 104, 92 | 0.94 | No worse |
| Status at p99, ms | 31, 37, 107 | 58, 51, 60 | **1.6** | 100 |
| From the leader's death until work resumes, s | 3.0, 2.5, 3.4 | 3.2, 3.0, **5.1** | 1.05 | 5 |
| The largest coordinator, MB | 1,048, 1,055, 1,052 | 1,092, 1,098, 1,104 | **1.04** | 4,000 |
| The workers' CPU, s | 1,013, 898, 1,267 | 874, 813, 789 | 0.80 | |
| Outputs made again | 6,358, 7,044, 8,141 | 5,041, 4,504, 10,455 | 0.72 | |

The time is within the start's range, so we claim no gain. The machine's host was busy during the start's third run: the cores waited 1,600 s for it in all, against 170 s at most in the others.

### Beside the baseline

    assay lab bench local --only kmc --seed 901 --json      # and 902, 903. The baseline has no `--only`
    assay lab bench dispatch --seed 901 --json

| | The baseline | The start | 0b7fd3c7 | Over the baseline; the start | Aim |
|---|---|---|---|---|---|
| `local`, s | 4.14, 4.07, 4.45 | 2.72, 2.91, 3.06 | 2.78, 2.75, 2.61 | 0.66; 0.94 | |
| The grid's CPU over KMC's | 1.28, 1.43, 1.41 | 0.74, 0.85, 0.84 | **0.78, 0.80, 0.78** | 0.56; 0.93 | 0.5 |
| The servers' CPU over KMC's | 0.56, 0.60, 0.61 | 0.24, 0.28, 0.28 | 0.25, 0.25, 0.26 | 0.42; 0.92 | 0.25 |
| The client's CPU, s | 0.68, 0.61, 0.81 | 1.83, 1.74, 1.86 | 3.13, 3.11, 2.93 | **4.6; 1.7** | |
| `dispatch`, thousands of tasks a second | 24.8, 24.9, 24.5 | 19.7, 18.2, 17.2 | 14.8, 18.1, 15.9 | **0.64; 0.88** | 10 |
| The same again, with seeds 911 to 913 | | 19.6, 18.0, 18.4 | 18.0, 16.2, 17.6 | **0.96** of the start | 10 |

**`dispatch` was slower than the start in all six pairs,** by 8% at the median. In the last three a task cost the coordinators 5% more CPU, and its worker 4% more. We have not found which change did that.
The client's CPU rose with [grouping](../grouping.md).

## Not run
- The swarm of 100,000. Six runs of it take about an hour.
- 400 homes and `dispatch` on the candidate, and the baseline beside it.
- The unchecked and calm legs, so there is no price of trust here. Nor the swarm's calm and storm legs.
