# The benchmarks of 0.9.0

- **Question.** Is release 0.9.0 quicker than the round's start on real processes, and what got worse?
- **Answer.** 400 homes take 163 s, where they took 220 to 251. The swarm is as quick as it was. Empty tasks are dispatched 8% slower.

| Build | Commit |
|---|---|
| The baseline, the [first working version](baseline.md) | 6bafacd |
| The start, which is 0.8.0 with [the yardsticks](../yardsticks.md) | 7d0ad52f |
| Before the last changes | 0b7fd3c7 |

The builds ran in turn and on the same new seeds, on virtual machines of 32 cores (AMD EPYC, no AVX-512) that ran nothing else. Compare only within a table.
No run was repeated or left out, and **every job that ended gave the reference's root.** Each cell has the runs in the order of their seeds. A ratio is of the medians, and bold figures miss their aim or got worse.
[measuring.md](../../contributing/measuring.md) explains the figures.

    apt-get install nftables iproute2 kmc
    cargo build --release -p assay --bin assay      # in a checkout of each commit
    ulimit -n 20000

## Before the last changes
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

The two pairs took 0.65 and 0.69 of the start's time. The start's third run was not begun, for want of time. The ratios rose because the bytes halved, while the idle end did not shrink: it is now a third of the job.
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
