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

## What is left, and a better fix that is not in
With no declared size, such a job still sends its input three times as often as with one. And an independent check found a price of the first fix on small real jobs. Outputs stay scaled to the mean split of their time, and the close lowers that mean. So a pass was narrowed for nothing, and 1,617 mappers ran again in place of 1,036.

Keeping each output as a *ratio* to its split removes the cause of both. That is the commit "Keep an early job's outputs as ratios to their splits", which the next one takes back:

| Size; disk, GB | With ratios |
|---|---|
| Declared; 23 | 1,848, 1,762; 3.1, 3.1; 0, 0 |
| Declared; 32 | 1,539, 1,603; 2.1, 2.3; 0, 0 |
| Unknown; 23 | **1,993, 2,009; 3.7, 3.7;** 90, 83 |
| Unknown; 32 | **1,846, 1,755; 2.9, 2.9;** 48, 41 |
| Unknown; 60 | **1,389, 1,354; 1.5, 1.4;** 30, 30 |

It fails `a_size_that_is_missing_or_wrong_a_hundredfold_costs_little`. There the wrongly declared job takes 91.9 s as before, but the rightly declared one now takes 70.4 and not 72.6, which puts their ratio at 1.305, over the limit of 1.3.
We did not raise that limit. It also changes the estimates of every job that begins early, and the release's last checks had run. On real processes it ran only [eight small jobs](../runs/check-before-the-ninth-release.md#after-the-last-mends). **It should go in next,** with a gain for wrong declarations.
