# An upload's small first splits made its shuffle seem small

- **Found by** [a try of 20 TB](../runs/twenty-terabytes-unaided.md#the-second-try-the-disks-filled), and then in the simulator.
- **How it showed:** With pipes as input, and disks that needed passes, too many reducers began. They filled every disk, and the mappers that they waited for had no room. The leader still saw room, so for minutes it ended none of them.
- **Causes:** The splits of a pipe grow during its upload, since its size may be wrong.
  1. The shuffle's size was the median of the latest outputs, times the number of mappers. The small splits run first, and do so again in every pass.
  2. A reducer's room was reserved once, when it began, however much the estimate grew afterwards.
- **Fixes:** An output of a split that is much smaller than the mean is scaled up before it is counted. And when the estimate has grown by a quarter, waiting reducers are charged anew, and those go that would not have been begun.
- **Tests:** `the_small_first_splits_of_an_upload_do_not_make_its_shuffle_seem_small` and `reducers_that_began_early_are_charged_for_what_an_input_of_unknown_size_grows_to`.
- **Why no test saw it:** The simulator had no declared pipes, and its tests of passes used files.

These are simulated, with two seeds each. A cell has the seconds, the times that the input was sent, and the writes that found a disk full.

    profile terabyte SEED --notary-cores 1 --notary-mbit 2000 --worker-mbit 2000 --disk-mb DISK --bases 2.4e12 --workers 43 --cores 3 \
        --notaries 20 --upload-cores 80 --reducers 780 --graph-tasks 3120 --upload-seconds 500 --pipes [--declared]

| Size; disk, GB | Before | With the first fix | With both |
|---|---|---|---|
| Declared; 23 | 2,163, 1,917; 4.3, 3.4; 851, 294 | 1,779, 1,841; 3.2, 3.2; 0, 0 | 1,867, 1,747; 3.2, 3.1; 0, 0 |
| Declared; 32 | 1,804, 2,069; 2.3, 2.5; 701, 1,059 | 1,695, 1,610; 2.2, 2.2; 1, 0 | 1,492, 1,580; 2.1, 2.1; 0, 0 |
| Unknown; 23 | 4,470, 4,756; 14.8, 15.1; 6,930, 6,012 | 4,068, 4,695; 13.1, 15.0; 6,412, 6,141 | 3,587, 3,824; 10.1, 11.1; 110, 106 |
| Unknown; 32 | 3,140, 3,031; 8.4, 8.1; 3,184, 3,259 | 2,969, 3,294; 8.2, 9.5; 3,594, 3,629 | 2,714, 2,238; 6.5, 4.9; 96, 77 |
| Unknown; 60 | 1,985, 1,928; 3.8, 3.6; 238, 304 | 1,693, 1,901; 3.2, 3.8; 253, 294 | 1,852, 1,750; 3.3, 3.1; 21, 30 |

The first fix is enough for a declared size, and does nothing without one. The second was not tried alone.

**Still open:** with no declared size, such a job sends its input three to five times as often as with one. We take it that each growth of the estimate narrows the pass again, but have not traced that.
