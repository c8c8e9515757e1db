# Faults and lies after the fixes for 0.4.0

- **Problem.** [The bugs of 0.3.0](../bugs/README.md) were mended all over the system. Do the old promises still hold?
- **Method.** The torture, the liars, and an independent record of what clients saw, on release builds, on one machine that was busy with other work.
- **Result.** These runs broke no promise. Checks that read the code and aimed their faults still found bugs, among them [a lie that passed a seal](../bugs/stale-tally-passes-lie.md). So a clean random run proves little about restores.
- **Status.** Each run is of the commit that is named. Later fixes have had only the test suite, and the checks of each fix.

| Commit | Run | Jobs | Faults or lies | Promises broken |
|---|---|---|---|---|
| cc3f4a26 | `assay lab torture --seed 9101 --seconds 500 --scenarios` | 1,536 | 829 faults | 0 |
| cc3f4a26 | `assay lab torture --seed 9102 --seconds 400 --changes` | 740 | 416 faults | 0 |
| cc3f4a26 | `assay lab torture --seed 9103 --seconds 500` | 709 | 689 faults | 0 |
| cc3f4a26 | An independent record, in 35 runs, with no restores, rotations or growth | about 3,900 | about 900 faults | 0 |
| 7884cdec | `assay lab liars --jobs 1000` | 1,001 with a lie | 2,749 lies | 0 |

No run of the torture or the liars was repeated. Two of the 35 runs stood still for under a minute.

Later, an independent record of 123 runs on 4e9fad8b, with about 15,500 jobs and 2,300 faults, showed nothing lost or wrong, and [one stall](../bugs/limited-notaries-send-no-pieces.md). None of these runs was repeated on the last commit.

## What the fixes cost

Each figure is the median and range of three runs, alternated with 0.3.0 on a quiet machine of 32 cores. Every result was right.

| | Commit | 0.3.0 | After the fixes |
|---|---|---|---|
| `pilot`, calm | 4e9fad8b | 262 s (262 to 275) | 324 s (305 to 342) |
| Its upload | 4e9fad8b | 2.5 s (2.4 to 2.6) | 145 s (142 to 146) |
| Uploading 2 Gbases with no limit on the link, plain | 4e9fad8b | 6.3 s (6.3 to 7.1) | 7.3 s (6.6 to 7.4) |
| The same as gzip | 4e9fad8b | 5.5 s (4.9 to 5.6) | 5.9 s (5.8 to 6.1) |
| `swarm`, calm, with 25,000 workers | eed8e2ce | 129 s (125 to 134) | 135 s (128 to 138) |
| Its largest coordinator | eed8e2ce | 917 MB (901 to 935) | 994 MB (972 to 1,005) |

The likely cause of `pilot`'s slower upload is that it now [keeps to the notaries' link](../bugs/link-limit-ignored.md) of 200 Mbit/s, which 0.3.0 ignored.
