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
