# The end result against the baseline

- **Problem.** We needed to know whether the first round of work had met its targets, and whether it had improved on the first working version.
- **Decision.** Run both versions alternately on an idle machine, on the same three seeds, and publish every run.
- **Result.** With liars and churn a job took 1.30 times as long as with no checks, where running every task twice took 2.33 times. The whole grid used 0.81 of
  the CPU of the k-mer counter KMC, down from 1.40. The trusted nodes' CPU (0.32 of KMC's, against 0.25) and the sandbox's time (1.68 times native code's,
  against 1.5) missed their targets.
- **Status.** Historical: "final" here means commit b384953. These jobs last under a minute, which hid a fault that [longer jobs](../long-jobs.md) showed.
  [second-round.md](second-round.md), [slowness.md](../slowness.md#figures), [kernel-cpu.md](../kernel-cpu.md) and [sandbox.md](../sandbox.md) have later figures.

`T` is a job's time with no checks, liars or churn. A job's *floor* is the time that its bytes need on the grid's links, with no overhead. A *leg* is one of the
runs that a benchmark compares. [measuring.md](../../contributing/measuring.md) describes the benchmarks.

The baseline is 6bafacd, tagged `baseline`. The final version is b384953. Both ran in turn, as release builds, on a
32-core AMD EPYC virtual machine that ran nothing else, on seeds 71, 72 and 73. Nothing here is simulated, no run was
repeated, and every one that finished gave the reference's root.

```sh
cargo build --release                 # `local` also needs KMC: Debian's package is `kmc`
for seed in 71 72 73; do
    target/release/assay lab bench local --seed $seed --json
    target/release/assay lab bench local --seed $seed --json --shape hot
    target/release/assay lab bench dispatch --seed $seed --json
    target/release/assay lab bench home --seed $seed --json --kill-leader >>home.jsonl
    timeout 150 target/release/assay lab bench swarm --seed $seed --json --workers 2000
done
scripts/plot home.jsonl >docs/price.svg
```

Those are all the profiles that the baseline has. Its `home` was run without `--kill-leader`. That profile and its script have [since been retired](../homes.md).

## Against the targets

Median, and worst in brackets.

| Profile | Figure | Aim | Baseline | Final | |
|---|---|---|---|---|---|
| `home` | `price_of_trust` | 1.5 | 1.32 (1.49) | 1.30 (1.36) | met; **the goal of 1.15 is missed** |
| `home` | `price_run_twice` | (to beat) | 2.31 (2.62) | 2.33 (2.41) | beaten |
| `home` | `t_vs_floor` | 1.5 | 1.18 (1.19) | 1.34 (1.36) | met |
| `home` | `work_ratio` | 1.6 | 1.29 (1.36) | 1.30 (1.38) | met |
| `home` | `trusted_bytes_per_fastq_byte` | 0.6 | 0.37 (0.37) | 0.38 (0.39) | met |
| `home` | `leader_kill_added_time` | 10% | | +0.7% (+6.1%) | met |
| `local` | `cpu_vs_kmc` | 1.25 | 1.40 (1.52) | 0.81 (1.18) | met; **the goal of 0.5 is missed** |
| `local` | `wall_vs_kmc` | 2.0 | 0.83 (0.91) | 0.56 (0.79) | met |
| `local` | `trusted_cpu_vs_kmc` | 0.25 | 0.61 (0.66) | 0.32 (0.47) | **missed** |
| `local` | `reference_cpu_vs_kmc` | 0.75 | 0.43 (0.46) | 0.33 (0.33) | met |
| `local`, `hot` | `time_vs_even` | 1.25 | 0.84 (1.00) | 0.76 (1.00) | met |
| `dispatch` | `tasks_per_s` | 10,000 | 24,100 (23,400) | 20,400 (17,200) | met; 2% slower when run again without the noise |
| sandbox | time over native code's | 1.5 | 1.54 (1.63) | 1.68 (1.80) | **missed** |
| `swarm` of 2,000 | seconds for all three legs | | over 150, every time | 49 (61) | |

**`home` is slower than at the baseline: 44 s sealed, against 39.** The two are not run on the same links. The baseline's
limits counted only payload, and the final version's count every byte on the wire, which in this job is [nearly twice as
much](../replaced/tail.md). We did not run the baseline under the honest limits, so we cannot say that they are the whole cause. But nearly the same
scheduler took 40 and 42 s just before the limits changed, and 50 to 57 s just after.

**`local` takes 44% less CPU, and its trusted nodes half as much.** This machine has no AVX-512. On one that has, two runs of 21b2744 gave a trusted
share of 0.23 and 0.24. We go by the slower machine, where the comparison was made.
[What is left](../trusted-cpu.md) is about two fifths tallies and form checks, and the rest small items.

**Noise.** The machine's cores waited for their host for 14 and 27 s in all during seed 71's two rounds, and for 330 to 650 s during each of the
others. The most was in the final version's seed 72, which has the worst `local` figures.

## Every run

`local`, with 450 million bases on 8 cores.

| Version | Seed | Wall s | CPU s | KMC wall s | KMC CPU s | Wall/KMC | CPU/KMC | Trusted/KMC | Reference/KMC | time_vs_even |
|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 71 | 4.25 | 32.5 | 5.60 | 23.6 | 0.758 | 1.378 | 0.575 | 0.460 | |
| baseline | 72 | 3.90 | 29.7 | 4.71 | 21.2 | 0.829 | 1.403 | 0.614 | 0.433 | |
| baseline | 73 | 5.08 | 37.4 | 5.60 | 24.6 | 0.908 | 1.524 | 0.661 | 0.379 | |
| baseline, hot | 71 | 3.53 | 26.7 | 5.21 | 19.6 | 0.678 | 1.359 | 0.631 | 0.418 | 0.842 |
| baseline, hot | 72 | 3.17 | 24.0 | 5.23 | 19.6 | 0.606 | 1.227 | 0.576 | 0.399 | 0.757 |
| baseline, hot | 73 | 3.98 | 28.3 | 5.64 | 21.6 | 0.705 | 1.308 | 0.612 | 0.444 | 1.001 |
| final | 71 | 2.69 | 18.1 | 4.80 | 22.2 | 0.560 | 0.814 | 0.318 | 0.304 | |
| final | 72 | 3.87 | 25.5 | 4.88 | 21.7 | 0.792 | 1.175 | 0.474 | 0.331 | |
| final | 73 | 2.40 | 16.2 | 4.69 | 21.1 | 0.512 | 0.767 | 0.307 | 0.331 | |
| final, hot | 71 | 1.98 | 13.0 | 5.14 | 20.4 | 0.385 | 0.635 | 0.261 | 0.290 | 0.755 |
| final, hot | 72 | 3.39 | 21.1 | 7.66 | 27.7 | 0.442 | 0.762 | 0.319 | 0.292 | 0.999 |
| final, hot | 73 | 1.99 | 13.1 | 5.11 | 18.6 | 0.390 | 0.706 | 0.300 | 0.283 | 0.507 |

`home`, with a billion bases on 200 workers.

| Version | Seed | Price | Price, twice | T/floor | Work | Trusted bytes | Leader killed | Lies |
|---|---|---|---|---|---|---|---|---|
| baseline | 71 | 1.318 | 2.241 | 1.191 | 1.196 | 0.369 | | 6 |
| baseline | 72 | 1.318 | 2.313 | 1.117 | 1.293 | 0.370 | | 6 |
| baseline | 73 | 1.494 | 2.621 | 1.177 | 1.363 | 0.370 | | 6 |
| final | 71 | 1.304 | 2.318 | 1.342 | 1.295 | 0.383 | +6.1% | 6 |
| final | 72 | 1.304 | 2.412 | 1.321 | 1.293 | 0.387 | +0.7% | 6 |
| final | 73 | 1.361 | 2.328 | 1.359 | 1.382 | 0.384 | -5.6% | 6 |

Each leg: seconds (total CPU seconds; outputs regenerated, spares included). Every leg with liars had 4 convictions, and 5 to 8 lies.

| Version | Seed | No checks | Sealed | Run twice | Sealed, leader killed |
|---|---|---|---|---|---|
| baseline | 71 | 30.0 (681; 0) | 39.5 (815; 67) | 67.1 (1,162; 120) | |
| baseline | 72 | 28.1 (610; 0) | 37.1 (788; 66) | 65.0 (1,146; 161) | |
| baseline | 73 | 29.6 (639; 0) | 44.2 (870; 70) | 77.6 (1,264; 144) | |
| final | 71 | 33.8 (514; 0) | 44.1 (665; 316) | 78.3 (958; 436) | 46.8 (639; 419) |
| final | 72 | 33.3 (519; 0) | 43.4 (670; 238) | 80.3 (1,087; 470) | 43.7 (668; 452) |
| final | 73 | 34.2 (534; 0) | 46.6 (738; 244) | 79.7 (1,038; 441) | 44.0 (601; 406) |

![The final version's runs of home](../../docs/price.svg)

`dispatch` gave 24,095, 27,976 and 23,421 tasks a second at the baseline, and 23,267, 20,400 and 17,161 now. That looked like a regression, so we
ran four more of each, in turn, when the host was calm: 25,265, 24,737, 25,077 and 25,769 against 23,175, 24,804, 24,669 and 24,455. It is one, of about 2%.

`examples/pipeline/overhead` ran beside those. The [sandbox](../sandbox.md) took 1.55, 1.63, 1.53 and 1.49 times as long as native code at the baseline, and
1.66, 1.80, 1.64 and 1.70 now. **Both miss the aim of 1.5 on this machine.** On the one with AVX-512, the final version takes 1.30.

The swarm of 2,000 took 9 to 12 s a leg, but for one storm of 22 s, with failovers of 2.8 to 3.1 s. The baseline's tasks were still advancing when
its time ran out, so it is slower, and perhaps no worse than that.

## What the baseline has no command for

One run each, of the final version, on another machine that was busy. [The full swarm](../swarm.md), [separate machines](separate-machines.md) and
[the simulated full size](../replaced/full-size.md) have entries of their own.

| Profile | |
|---|---|
| `memory`, 5 Gbases | 25 s, and 697 MB in the largest process |
| `pieces`, a hundred times as many | The ledger 1.00 times as large. Messages 1.00 without beats and 1.18 with them, as the job takes longer. |
| `life`, 100 jobs | The largest coordinator, notary and worker went from 43, 40 and 44 MB to 54, 72 and 49. No disk kept more than 0.5 MB. |

## On the way

| Commit | Link limits count | Price of trust | Sealed s | CPU/KMC | Trusted/KMC | Tasks a second |
|---|---|---|---|---|---|---|
| dec13db | payload, and 7 kB a connection | 1.39 (1.47) | | 1.04 to 1.15 | 0.44 to 0.50 | 23,900 |
| 21b2744 | the wire | 1.47 (1.59) | 50 | 0.81 (0.85) | 0.32 (0.33) | 25,300 |

[The tail](../replaced/tail.md) is what changed after that.
