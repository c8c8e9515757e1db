# Release 0.9.0: its aims, and its last checks

- **Question.** The first user's job took about 18 hours on 1 Gbit/s. Does it take 7 now, and is the grid still right?
- **Answer.** It takes 6.2, **in the simulator.** The last checks found no loss and no wrong answer. But [20 TB failed twice more](twenty-terabytes-unaided.md) on real machines, and 4 TB on small disks got slower.

## Aims that were missed
[The benchmarks](ninth-release-benchmarks.md) and [docs/performance.md](../../docs/performance.md) have the figures that met theirs.

| Aim | Now |
|---|---|
| 20 TB on real machines with no help, in 25 minutes | **No run ended.** |
| A few TB behind a real 1 Gbit/s | 2 TB collapsed, and 1 TB ended. |
| Real runs within 1.2 rooflines | 1.27 for `commons`, 1.46 for that terabyte, 1.84 for `homes`, 2.2 for 400 homes |
| `commons` in 0.45 of the start's time | Under 0.34 at full size, where the start did not end. At 1.5 Gbases it is 0.49. |
| 100 TB, simulated | Its times are met, but only at a tenth of its size. The full size did not end in the time that we gave it. |
| `tidewater-4x`, explained | Explained, and still at 1.7 to 2.1 rooflines |
| A tenth of the fleet withholds: 1.4 times the usual time | 1.3 and 1.5, on two seeds |
| Four ETAs in five within a quarter | Met at 1 Gbit/s. At 10 Gbit/s it is three in ten. |
| The swarm of 100,000 is no worse | Not run. That of 25,000 is as quick as before. |
| The trusted side's CPU at 0.75 of the reference's | 0.97, and 0.87 with gzip |
| A pipeline's parts are compressed | [Built, and not in the product](../packed-parts.md) |
| 120 tunables in the scheduler | [143](../one-sequence-of-rescues.md), from 175 |
| 128,000 lines of product | **143,000,** from 123,900. Telling the kinds of input apart in one place saved 14. |

**Some things got worse:** empty tasks are dispatched 8% slower, the client uses 1.3 to 1.7 times the CPU, and `homes` sends its input 2.2 times, and not 1.8.

## The last checks
They ran side by side on 32 cores, with a load of up to 480. Each verdict is the first. The code is ce325aed, unless a row says otherwise.
**Four mends came after it:** two of [the shuffle's estimate](../bugs/small-splits-hide-the-shuffle.md), and two that these checks asked for. [Fewer checks ran after those](check-before-the-ninth-release.md#after-the-last-mends), the record of the promises among them. The simulated 20 TB took the same seconds.

| Check | Result |
|---|---|
| [An independent record](promises-of-the-ninth-release.md) of 1,344 jobs and 98 studies under 66 faults | Nothing lost, wrong or early. **It found two long delays after a slow notary.** |
| [Every script of an earlier bug](check-before-the-ninth-release.md) | 206 of 223 hold as they stand, and 16 when adapted or run alone. One was not run. |
| The torture: seven seeds, 3,899 faults and 6,111 jobs | Nothing lost or wrong. **Seed 9902 failed,** since [a notary stayed out too long](../bugs/slow-notary-stays-out.md). An eighth gave no verdict, for [a fault of the harness](../bugs/long-cut-seems-to-leak.md). |
| Its seed 9601, with `--scenarios` | 1,106 of those faults, and no promise broken. It ran for 600 s, and not the earlier 1,500. |
| `lab liars --jobs 1000 --seed 9901` | 1,013 jobs with 2,600 lies, and no promise broken |
| Searches for stalls | None in 153 searches of 1,000 trials, where 0.8.0 had 334 searches. Number 124 was cut off with no verdict. |
| Searches for deadlocks | None in 2,000 seeds, nor in 2,000 harsher ones. Before that, harsher seed 2888 had found [one](../bugs/early-work-blocks-uploads.md). |
| The simulator's planted bugs | All 17 are caught. The torture's nine were not run. |
| The fuzzers, at b3fcb98f | Nothing, in 29 targets of 100 s each |
| Grids of three hosts of 9f5d25ad, 17413444 and 83f7fabc, upgraded in mid-job with every host stopped | Old results and receipts are the same bytes, and verify. Unfinished jobs, open uploads and datasets give the reference's root. |
| A grid of 8e9acc72, host by host, with one host taken back, and again under 72 jobs | The same, before and after activation |
| Each of those releases' backups, restored on 0.9.0 | The same. Buckets, five hosts, real systemd and faults during an upgrade were not tried. |
| A k-mer job with three liars from the Debian package, the wheel, `cargo install --git`, and `./run` in a fresh clone | The reference's root. Only the x86-64 Linux steps of `scripts/release` ran, and `scripts/try-release` did not. |

Four tests were changed, and an independent check found each as strict as before.

## What a stranger understood
An independent reader explained the 70 warnings of the README, the scientists' guide and the operators' guide in its own words. It was sure of 44, and we found none of those wrong.
It was unsure of 26, mostly for a missing fact: when things expire, what happens if a step is forgotten, how to tell that a check has ended. It also took "1 TB in 29 minutes on 950 Mbit/s" for impossible, since nothing said that reads are packed.
We rewrote most of those. Nobody has read them again.
