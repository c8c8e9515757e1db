# The end result against the baseline

The baseline is 6bafacd, tagged `baseline`. The final version is d0da485. Both ran in turn, as release builds, on a
32-core AMD EPYC virtual machine that ran nothing else, on seeds 11, 12 and 13. Nothing here is simulated.

**d0da485 allocates with mimalloc, which was taken out afterwards.** These runs were not repeated without it, so later
commits may take more CPU than is shown here, and `cpu_vs_kmc` has little room.

```sh
cargo build --release                 # `local` also needs KMC: Debian's package is `kmc`
for seed in 11 12 13; do
    target/release/assay lab bench local --seed $seed --json
    target/release/assay lab bench local --seed $seed --json --shape hot
    target/release/assay lab bench home --seed $seed --json --kill-leader >>home.jsonl
done
scripts/plot home.jsonl >docs/price.svg
```

The baseline ran only the first of these, and `home --legs unchecked,sealed`.

**The final version has two runs of `home` and of `hot`, where the targets ask for three.** The whole comparison had a
time limit, and we had guessed too low for the leg that runs everything twice. The limit stopped seed 13's `home` after
about 210 s, which is about what the other two took. It prints its figures at the end, so they were lost, and whether
its roots were right is unknown. Seed 13's `hot` never began. A median of two is their mean.

## Against the targets

Median, and worst in brackets. Every run that finished gave the reference's root, the runs of everything twice included.

| Profile | Figure | At most | Baseline | Final | |
|---|---|---|---|---|---|
| `home` | `price_of_trust` | 1.5 | 1.36 (1.49) | 1.38 (1.39) | met in two runs; **the goal of 1.15 is missed** |
| `home` | `price_run_twice` | (to beat) | not run | 2.65 (2.74) | beaten in two runs |
| `home` | `t_vs_floor` | 1.5 | 1.14 (1.19) | 1.18 (1.19) | met in two runs |
| `home` | `work_ratio` | 1.6 | 1.30 (1.34) | 1.33 (1.35) | met in two runs |
| `home` | `trusted_bytes_per_fastq_byte` | 0.6 | 0.37 (0.37) | 0.36 (0.36) | met in two runs |
| `home` | `leader_kill_added_time` | 10% | not run | 0.2% (2.4%) | met in two runs |
| `local` | `cpu_vs_kmc` | 1.25 | 1.36 (1.57) | 1.15 (1.26) | met; **the worst run is over, and the goal of 0.5 is missed** |
| `local` | `wall_vs_kmc` | 2.0 | 0.87 (0.96) | 0.70 (0.77) | met |
| `local` | `trusted_cpu_vs_kmc` | 0.25 | 0.61 (0.67) | 0.50 (0.56) | **missed, by a factor of two** |
| `local` | `reference_cpu_vs_kmc` | 0.75 | 0.44 (0.44) | 0.34 (0.35) | met |
| `local`, `hot` | `time_vs_even` | 1.25 | not run | 0.85 (0.91) | met in two runs |

The `tidewater` profile is a simulation, and was not part of this comparison.

**What changed.** `local` takes 28% less time and 27% less CPU, by the medians. `home` takes 17% to 28% less CPU, seed
for seed. Its time and its price did not move by more than the baseline's own range: links decide them, and not cores.

**The two do not count bytes alike.** The final version charges 7 kB for each connection to the link limits, and the
baseline does not, so `home` is a little harder for the final version. Neither counts headers or acknowledgements.

**Noise.** Seed 11 is the slowest on both sides. During it the machine's cores waited 48 s and 90 s in all for their
host, against 2 s to 9 s in the other runs. An earlier run of three seeds, near the baseline, gave `T` of 30.0, 27.5 and
27.1 s, and sealed times of 36.6, 38.4 and 36.4 s.

## Every run

`local`, with 450 million bases on 8 cores. Times are seconds, and the last four columns are against KMC.

| Version | Seed | Wall | CPU | KMC wall | KMC CPU | Wall | CPU | Trusted CPU | Reference CPU |
|---|---|---|---|---|---|---|---|---|---|
| baseline | 11 | 4.553 | 34.5 | 4.739 | 21.9 | 0.961 | 1.573 | 0.668 | 0.440 |
| baseline | 12 | 4.366 | 32.5 | 5.009 | 23.9 | 0.872 | 1.361 | 0.609 | 0.440 |
| baseline | 13 | 3.726 | 28.5 | 4.716 | 21.1 | 0.790 | 1.349 | 0.576 | 0.439 |
| final | 11 | 3.758 | 27.9 | 4.862 | 22.1 | 0.773 | 1.263 | 0.560 | 0.344 |
| final | 12 | 3.134 | 23.3 | 4.583 | 20.4 | 0.684 | 1.140 | 0.500 | 0.342 |
| final | 13 | 3.116 | 23.6 | 4.436 | 20.4 | 0.702 | 1.154 | 0.502 | 0.346 |
| final, `hot` | 11 | 3.558 | 25.8 | 5.654 | 22.1 | 0.629 | 1.168 | 0.564 | 0.272 |
| final, `hot` | 12 | 2.720 | 19.8 | 5.197 | 18.4 | 0.523 | 1.079 | 0.512 | 0.297 |

`time_vs_even` was 0.914 and 0.779.

`home`, with a billion bases on 200 workers. Each leg has its seconds, and in brackets the CPU seconds of all its
processes. All four liars were convicted in every leg that had them.

| Version | Seed | No checks | Sealed | Run twice | Sealed, leader killed |
|---|---|---|---|---|---|
| baseline | 11 | 29.85 (681) | 44.38 (910) | | |
| baseline | 12 | 28.77 (653) | 39.11 (847) | | |
| baseline | 13 | 28.63 (604) | 37.59 (777) | | |
| final | 11 | 30.07 (558) | 41.78 (752) | 76.72 (1,246) | 40.95 (755) |
| final | 12 | 29.20 (471) | 39.74 (622) | 80.06 (973) | 40.71 (664) |

| Version | Seed | Price | Price, twice | `T` / floor | Work | Trusted bytes | Leader killed | Lies |
|---|---|---|---|---|---|---|---|---|
| baseline | 11 | 1.487 | | 1.186 | 1.336 | 0.371 | | 6 |
| baseline | 12 | 1.359 | | 1.143 | 1.296 | 0.369 | | 5 |
| baseline | 13 | 1.313 | | 1.137 | 1.286 | 0.368 | | 6 |
| final | 11 | 1.389 | 2.551 | 1.193 | 1.347 | 0.360 | -2.0% | 6 |
| final | 12 | 1.361 | 2.742 | 1.158 | 1.319 | 0.359 | 2.4% | 6 |

![The final version's two runs of home](../docs/price.svg)

## After the allocator changed back
Commit dec13db, on another 32-core machine with little else running, and not in turn with the baseline. Every root was
the reference's. The README's `home` figures take this run with the two above; its others are these.

| | |
|---|---|
| `home`, seed 13 | No checks 28.8 s, sealed 42.3 s, twice 73.9 s. Price 1.47, twice 2.57, `T` / floor 1.14, work 1.38, trusted bytes 0.362, leader killed -5%. |
| `local`, seeds 21 to 23 | Wall 0.63, 0.64, 0.59; CPU 1.04, 1.05, 1.01; trusted CPU 0.44, 0.44, 0.43; reference 0.34, 0.34, 0.31 of KMC's. |
| `dispatch`, seeds 1 to 3 | 25,623, 23,851 and 23,457 tasks a second. |
