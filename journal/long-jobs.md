# Measuring jobs that last minutes

- **Problem.** Every benchmark ended within a minute, on equal lines and uniformly random genomes. No long timer ever fired in one, so none showed the
  regeneration storm, or what a slow liar can cost.
- **Decision.** The profiles `pilot`, `miniature`, `saturated` and `attacks`: uneven reads as gzip, log-normal lines, and every time held against the floor that
  the links set. [contributing/measuring.md](../contributing/measuring.md) has the commands.
- **Result.** They reproduce the faults of 658607a. It takes 2.3 to 3.2 times the floor on a calm `pilot`, regenerates 566 outputs in a calm job of 381 tasks, and lets
  2 workers of 100 hold a job of 0.7 s for over a minute.
- **Status.** Current. The figures below are few and were taken on four shared cores; [slowness](slowness.md) tells what was done about them.

[The glossary](../docs/glossary.md#measuring) defines *floor* and *leg*.

## 658607a, and the first build with the new scheduler

Real processes, and every root was the reference's. **The cores were short in all of these runs**: 75% to 100% busy on average, as builds and other runs shared them. That
shows most in the upload, which took 658607a from 24 to 103 s. 658607a is a release build, and 85537c6 a development build.

    assay lab bench pilot --seed N --small-job [--binary OLD]
    assay lab bench saturated --seed 1 [--disk-factor 2]

| Profile and leg | Build, seed | Seconds | Upload | Over the floor | Regenerated, of tasks | Input sent, times | 1 MB job, s |
|---|---|---|---|---|---|---|---|
| `pilot`, unchecked | 658607a, 1 | 435 | 32 | 2.33 | 156 of 570 | 1.74 | 151 |
| | 658607a, 2 | 362 | 24 | 1.76 | 149 of 571 | 1.71 | 57 |
| | 85537c6, 1 | 278 | 13 | 1.46 | 56 of 950 | 1.19 | 4.9 |
| `pilot`, calm | 658607a, 1 | 596 | 83 | 3.19 | 135 of 570 | 1.69 | 181 |
| | 658607a, 2 | 475 | 40 | 2.30 | 188 of 571 | 1.84 | 122 |
| | 85537c6, 1 | 295 | 21 | 1.55 | 36 of 950 | 1.16 | 3.0 |
| `pilot`, hostile | 658607a, 1 | 716 | 103 | 3.70 | 302 of 570 | 3.23 | 147 |
| | 658607a, 2 | 565 | 41 | 2.85 | 245 of 571 | 3.08 | 35 |
| | 85537c6, 1 | 354 | 22 | 1.80 | 116 of 950 | 1.47 | 2.4 |
| `saturated` | 658607a, 1 | 750 | 48 | 2.43 | 566 of 381 | 5.12 | |
| | 85537c6, 1 | 471 | 18 | 1.44 | 17 of 760 | 1.13 | |
| `saturated`, small disks | 85537c6, 1 | 477 | 23 | 1.46 | 15 of 760 | 1.11 | |

In `saturated`, notaries ran 56 tasks for 658607a, and only summarize for 85537c6. With small disks, no attempt was given up. In a calm `pilot` the fullest worker's disk
held 113 and 130 MB before, and 263 after, since work now goes where the bandwidth is.

There is no usable run of `miniature` here. Its 125 workers need four cores to themselves: sharing them, the unchecked leg took 317 s and the calm one 768 s.

One run of `pilot --failing-lines --legs calm`, a few commits after 85537c6, took 594 s: 2.5 times the floor, with 82 s of upload on full cores. It regenerated 198
outputs, and its last 80 s went to one reducer while the uplinks idled.

## Attacks

The worst time of each attack, in seconds. The liars were added to 658607a for this. The later columns are 85537c6 (seed 1 of the short job) and a build a few commits on. Seed 2 and the
long job ran on full cores, where a short job that no liar touched took up to 17 s.

| `assay lab bench attacks` | Short, 658607a | Short, seeds 1, 2, 3 | Long, seed 1 |
|---|---|---|---|
| Calm | 0.7 | 0.8, 3.9, 1.0 | 660 |
| The target | 31 | 31, 36, 32 | 1,020 |
| `reconnect` | 1.8 | 1.4, 15.8, 3.3 | |
| `pad`, 7 MB at 21 kB/s | **44** | 3.3, no chance, 5.8 | |
| `respell` at 21 kB/s | 6.6, and not convicted | 4.3, 12.4, 4.1 | |
| `confess` | 1.2 | 2.6, 6.9, 4.2 | 788 |
| `three` | 1.1 | 2.3, 4.9, 3.3 | 779 |
| `slow:140` | **cancelled at 62** | 4.7, 8.1, 5.3 | 700 |
| `slow:21000`, and `slow:2000` in the long job | 6.1 | 7.9, 8.4, 7.2 | 864 |
| `stall` | 14 | 5.0, 10.6, 7.7 | |
| `silent` | 19 | 10.3, 11.8, 10.7 | 892 |
| `sink` | 19 | 10.5, no chance, 10.6 | 833 |

The long job was run on two more seeds with 68995b7, all ten fleets at once. Every root was right. With seed 1, the worst attack takes 1.16 times the calm time at the median, and 1.35 at worst.

| Seed | Calm | The target | `confess` | `slow:2000` | `silent` | `sink` |
|---|---|---|---|---|---|---|
| 2 | 724 | 1,115 | 723 | 837 | 718 | 728 |
| 3 | 628 | 973 | 612 | 722 | 723 | 615 |

Two liars of 100 get a task in few short jobs, so each figure rests on one to three of them. Since spot checks take only a mapper's exact bytes, `confess` is caught before
any reducer reads it, and `three` is the nearest attack that is left. Two fleets always differ by who gets which task, so small differences here mean nothing.

## Choices

- **Reads.** A genome is a function of position, 32 bases to a word, with integer arithmetic only. So a read costs about 200 ns, needs no memory, and is the same
  everywhere. Gzip is deflated in stretches on all cores and joined into *one* member, because many members would hand a reader a parallelism that sequencers' files lack.
- **A cached root** may be that of a build with other formats. Keying the cache by binary would run the reference again after every build. Instead, a root that is not
  known makes the reference run again before the job is called wrong.
- **Slow senders** pace each reply themselves, beside the runner's own serving code. A low `--upload` would also have slowed their requests, and cannot go under 0.1 Mbit/s.

## Wrong guesses

- *"Links bound these runs, so many can share four cores."* A leg of `pilot` on 658607a uses 660 to 1,000 CPU-seconds, several times what its kernels need. Three runs
  and a build at once spoiled all four. That is why every leg reports `cores_used`.
- *"The shuffle is 0.65 bytes a base."* That was measured on other reads. With coverage up to 2,000x, mappers merge more, and `natural` reads give 0.50. So the floor of `pilot` is
  about 190 s and not 266, and the upload, which the floor leaves out, is a tenth of it.
