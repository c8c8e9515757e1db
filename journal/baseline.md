# The end result against the baseline

The baseline is 6bafacd, tagged `baseline`. The final version is 21b2744. Both ran in turn, as release builds, on a
32-core AMD EPYC virtual machine that ran nothing else, on seeds 61, 62 and 63. Nothing here is simulated, no run was
repeated, and every one gave the reference's root.

```sh
cargo build --release                 # `local` also needs KMC: Debian's package is `kmc`
for seed in 61 62 63; do
    target/release/assay lab bench local --seed $seed --json
    target/release/assay lab bench local --seed $seed --json --shape hot
    target/release/assay lab bench dispatch --seed $seed --json
    target/release/assay lab bench home --seed $seed --json --kill-leader >>home.jsonl
done
scripts/plot home.jsonl >docs/price.svg
```

The baseline ran only the first of these, and `home --legs unchecked,sealed`.

## Against the targets

Median, and worst in brackets.

| Profile | Figure | Aim | Baseline | Final | |
|---|---|---|---|---|---|
| `home` | `price_of_trust` | 1.5 | 1.30 (1.34) | 1.47 (1.59) | met, barely; **the worst run is over, and the goal of 1.15 is missed** |
| `home` | `price_run_twice` | (to beat) | | 2.86 (3.02) | beaten |
| `home` | `t_vs_floor` | 1.5 | 1.20 (1.20) | 1.31 (1.38) | met |
| `home` | `work_ratio` | 1.6 | 1.27 (1.30) | 1.40 (1.44) | met |
| `home` | `trusted_bytes_per_fastq_byte` | 0.6 | 0.37 (0.37) | 0.35 (0.36) | met |
| `home` | `leader_kill_added_time` | 10% | | -6% (+17.5%) | met; **the worst run is over** |
| `local` | `cpu_vs_kmc` | 1.25 | 1.39 (1.48) | 0.81 (0.85) | met; **the goal of 0.5 is missed** |
| `local` | `wall_vs_kmc` | 2.0 | 0.82 (0.97) | 0.53 (0.60) | met |
| `local` | `trusted_cpu_vs_kmc` | 0.25 | 0.59 (0.67) | 0.32 (0.33) | **missed** |
| `local` | `reference_cpu_vs_kmc` | 0.75 | 0.45 (0.50) | 0.33 (0.35) | met |
| `local`, `hot` | `time_vs_even` | 1.25 | | 0.80 (0.87) | met |
| `dispatch` | `tasks_per_s` | 10,000 | | 25,340 (20,130) | met |

**`home` is slower than at the baseline: 50 s sealed, against 38.** The two are not run on the same links. The baseline's
limits counted only payload, and the final version's count every byte on the wire, which in this job is about twice as
much. We did not run the baseline under the honest limits, so we cannot say that they are the whole cause. But nearly the same
scheduler took 40 and 42 s just before the limits changed, and 50 to 57 s just after. [crew.md](crew.md) has the arithmetic of
what remains. Sealed runs of one build differ by 8 s, by where the churn falls, which swamps the cost of killing the leader.

**`local` takes 46% less CPU, and its trusted nodes half as much.** On another machine, two runs of the final version gave a trusted
share of 0.23 and 0.24, and a total of 0.64 and 0.69. We go by the slower machine, where the comparison was made.
[What is left](trusted-cpu.md) is about two fifths tallies and form checks, and the rest small items.

**Noise.** The machine's cores waited for their host for 3 to 54 s in all during the baseline's runs, and 82 to 290 s during
the final version's, which are three times as long. Seed 61 had the most.

## Every run

`local`, with 450 million bases on 8 cores.

| Version | Seed | Wall s | CPU s | KMC wall s | KMC CPU s | Wall/KMC | CPU/KMC | Trusted/KMC | Reference/KMC | time_vs_even |
|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 61 | 4.135 | 31.5 | 5.344 | 24.9 | 0.774 | 1.262 | 0.556 | 0.503 | |
| baseline | 62 | 4.812 | 35.1 | 4.952 | 23.7 | 0.972 | 1.481 | 0.673 | 0.442 | |
| baseline | 63 | 3.820 | 28.8 | 4.670 | 20.8 | 0.818 | 1.386 | 0.587 | 0.445 | |
| final | 61 | 2.368 | 15.8 | 4.603 | 20.6 | 0.514 | 0.766 | 0.298 | 0.319 | |
| final | 62 | 3.063 | 19.9 | 5.131 | 23.3 | 0.597 | 0.853 | 0.327 | 0.353 | |
| final | 63 | 2.520 | 17.0 | 4.727 | 21.0 | 0.533 | 0.809 | 0.317 | 0.334 | |
| final, hot | 61 | 2.001 | 12.9 | 4.913 | 18.2 | 0.407 | 0.707 | 0.290 | 0.304 | 0.803 |
| final, hot | 62 | 2.316 | 15.3 | 5.640 | 21.9 | 0.411 | 0.698 | 0.300 | 0.313 | 0.771 |
| final, hot | 63 | 2.098 | 13.3 | 5.459 | 19.8 | 0.384 | 0.670 | 0.273 | 0.272 | 0.871 |

`home`, with a billion bases on 200 workers.

| Version | Seed | Price | Price, twice | T/floor | Work | Trusted bytes | Leader killed | Lies |
|---|---|---|---|---|---|---|---|---|
| baseline | 61 | 1.270 | | 1.200 | 1.178 | 0.368 | | 6 |
| baseline | 62 | 1.344 | | 1.204 | 1.303 | 0.369 | | 6 |
| baseline | 63 | 1.296 | | 1.143 | 1.273 | 0.369 | | 6 |
| final | 61 | **1.590** | 2.860 | 1.314 | 1.435 | 0.351 | -6.4% | 6 |
| final | 62 | 1.431 | 2.750 | 1.378 | 1.270 | 0.340 | -8.0% | 6 |
| final | 63 | 1.472 | 3.024 | 1.296 | 1.401 | 0.355 | **+17.5%** | 6 |

Each leg: seconds (total CPU seconds; outputs regenerated). Every leg with liars had 4 convictions and 6 lies (7 in 61's last).

| Version | Seed | No checks | Sealed | Run twice | Sealed, leader killed |
|---|---|---|---|---|---|
| baseline | 61 | 30.20 (683; 0) | 38.36 (805; 73) | | |
| baseline | 62 | 30.29 (648; 0) | 40.72 (844; 68) | | |
| baseline | 63 | 28.76 (631; 0) | 37.27 (803; 65) | | |
| final | 61 | 33.09 (458; 0) | 52.62 (657; 62) | 94.65 (1,182; 197) | 49.25 (717; 115) |
| final | 62 | 34.70 (520; 0) | 49.65 (661; 68) | 95.41 (1,060; 164) | 45.68 (588; 86) |
| final | 63 | 32.65 (501; 0) | 48.05 (703; 91) | 98.73 (1,091; 189) | 56.48 (741; 154) |

![The final version's runs of home](../docs/price.svg)

`dispatch` gave 25,803, 20,130 and 25,340 tasks a second. One run of `lab bench memory`, 5 Gbases, took 17 s, and its largest
process 640 MB.

One run each of the rest, on this version or the next. The swarm's rough leg took 231 s, with the largest coordinator at 2,604 MB, a status
p99 of 17 ms and a failover of 3.0 s. A whole swarm on a faster machine (seed 64) took 119, 154 and 123 s for its three legs, with
2,568 MB, 28 ms, 3.2 s and a `storm_ratio` of 1.31. With a hundred times the pieces, the ledger was 1.00 times as large and the messages 1.05.
Over the 100 jobs of `life`, the largest coordinator, notary and worker went from 44, 40 and 44 MB to 55, 77 and 50. An
earlier run of `life` was cut short by our own time limit, and gave no figures.

## On the way

Between the two, commit dec13db charged 7 kB for each connection and nothing else. Its price was 1.39 (1.47), its CPU 1.04 to
1.15 of KMC's, and its trusted CPU 0.44 to 0.50.
