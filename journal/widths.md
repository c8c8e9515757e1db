# Widths that follow the job

- **Problem.** On real machines, 1 TB behind 1 Gbit/s got 3,990 mappers and 4,000 reducers, just as 20 TB does. So it had 16 million pieces of 18 kB, and [their requests overloaded the workers](where-time-goes.md#the-run-that-was-stopped).
  100 TB got no more than 4,000 reducers either, unless the disks demanded it.
- **Decision.** Each side of a shuffle is at most the square root of the bases over 595,000, so that a piece of grouped reads has about 180 kB. Smaller pieces are made only for the sake of the lines: up to 24 tasks
  for each line that the notaries' link carries, but from 1,000 to 4,000.
- **Status.** Current. The rule is `width_worthwhile` in [`plan`](../crates/programs/tidewater/src/plan.rs). Jobs whose limit is the volunteers' uplinks keep their widths up to 20 TB.

| Behind 1 Gbit/s, on a large fleet | Before | Now | Million pieces |
|---|---|---|---|
| 1 TB | 4,000 by 4,000 | 1,200 by 1,200 | 16, and now 1.4 |
| 2 TB | The same | 1,265 by 1,265 | 1.6 |
| 8 TB | The same | 2,530 by 2,530 | 6.4 |
| 20 TB | The same | The same | 16 |
| 40 TB | The same | 5,657 by 5,657 | 32 |
| 100 TB, as files or of a declared size | 8,000 by 4,762 | The same | 38 |

[Smaller reducers](small-reducers.md) weighs a job's last output against its requests, in seconds of the uplinks. Behind a scarce link the uplinks have seconds to spare, and the last output is a small share of the job
once there are many more tasks than the link carries lines. What the requests cost there is the volunteers' CPU and memory.

## Figures
Simulated, with liars and churn. The first row is like [the real run of 0.5 TB](where-time-goes.md), with [paced reducers](paced-reducers.md#on-real-machines) in both columns.

| Seconds | The old widths | 24 tasks for each line |
|---|---|---|
| 0.5 TB on 400 workers: 2,013 by 2,000, and 1,135 by 1,128 | 770, 786 | 776, 792, 802 |
| `commons`, mean of five: 500 reducers, and 81 | 370 | **515** |
| `miniature`, likewise | 234 | 255 |

**We had guessed that the share of the link was all that mattered.** The small jobs' loss is why no job is held below 1,000 tasks. Our explanation, which we did not trace: one notary reads a whole seal, and a repair waits for a lease, however small the link is.

## The shuffle of grouped reads
The simulator had charged it as that of plain reads, 0.594 bytes a base. On real processes, 600 Mbases in 100 by 16 pieces took **0.298 for `ocean`, 0.448 for `soil` and 0.149 for `natural`.** It now charges those.
The real run of 0.5 TB, which grouped about two thirds of its reads, took 0.381. That implies 0.28 for the grouped ones.

## The memory of 8,000 reducers
    assay lab up DIR --coordinators 1 --notaries 8 --notary-cores 1 --workers 8
    assay job submit --mappers 8000 --reducers 8000 --graph-tasks 8000 --wait READS

The reads were 80 Mbases. **The run was stopped** when all mappers were done and 1,302 reducers were proven, because it had filled the space that we had. By then every notary had been asked for its tables.

| Peak | MB |
|---|---|
| The notaries | 610 to 1,210 |
| The workers | 340 to 500 |
| The coordinator | 133 |
| The notaries' disks, together | 16,000 |

So 64 million pieces fit notaries of 2 GB. The ledger takes no more, and that is why 100 TB still get only 4,762 reducers on default disks, and at most 6,400 on larger ones.
We first gave them 6,400. That left an early job 10,000 mappers, and a test showed that its last ones would then take 23 GB of a disk of 20.

## A declared size
[The real run of 1 TB](runs/first-users-terms.md#1-tb-it-ended) gave `--input-size`, and still got 2,126 mappers and 3,840 reducers. There were two causes. They are worked out from the code, since the run did not record what the client was told of the fleet.

| Cause | Reducers | Mend |
|---|---|---|
| The grid was new, so no line had been timed. Each counted as a volunteer's default of 10 Mbit/s, and not as its true 20. The link then carries 100 lines. | 2,400, and not 1,200 | None. The reducers are fixed in the upload's first seconds, before any timing. To assume faster lines would only suit that run. |
| Pipes were tallied for 3,840 reducers, and the job takes a divisor of that. There is none between 1,920 and 3,840. | 3,840, and not 2,400 | A declared input that falls into that gap is tallied for its own number, rounded up to a multiple of 120. |

So that run would now have **five eighths of its pieces,** and on a grid whose lines are timed it would have had 1,280 reducers already. No declared input gets over 1.5 times the reducers of files, where it could get 1.9 times.
The rounding leaves divisors for an input that turns out far smaller. We had suspected that the declared size was lost on its way to the planner, and it was not. The gain in seconds is not measured.

## What is left
- A pipe of unknown size gets at most 3,840 reducers, and on a fleet of 2,000 it gets that many however short it is. `--input-size` avoids both.
- The widths are no narrower where the link is wide and the workers' cores are the limit.
