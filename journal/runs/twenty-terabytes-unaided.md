# 20 TB with no help: two more misses

- **Question.** Does one build run the brief's job from end to end, with liars, churn and a killed leader, and with no help? [Three earlier runs](twenty-terabytes.md) stalled on the workers' full disks.
- **Answer. Not shown.** One try collapsed during its upload. The second crawled on full disks, and we stopped it when the budget could no longer finish it. The first cause is mended, and the second in the simulator. **20 TB has not run since.** [A fifth of it ended rightly](#4-tb-twice), in 39 minutes.

Each question was written before its run. Only hundreds of machines have the 17 TB of disk that the job needs, and we had at most 500, so its disks are nearly as tight as before. The reads are the same too, so the root must be 2c700974.
We predicted 1,200 s and 385 core-hours, and were to stop a run if nothing was saved, committed or proven for five minutes.

    assay lab hosts plan --two-copies --out plan.toml --coordinators C... --notaries N... --workers W... -- --workers 172 --cores 3 \
        --notary-cores 1 --disk 23GB --liars always=1,once@count=1,once@shuffle=1,once@graph=1 --churn 10/3600
    assay lab hosts run DIR --plan plan.toml --bases 9600G --seed 2020 --pipes 1 --share I/N --key twenty --no-grouping -- --input-size 19TB --result-size 360GB

There were 324 notaries of one core, and no link was limited. **So this tests volume, and neither home lines nor grouping.** The machines' speeds differ up to twofold, and their tunnels use their cores.

## The first try: the notaries withdrew
Commit 0b7fd3c7, with a source on each notary's machine. It cost 138 core-hours.

| Seconds | What happened |
|---|---|
| to 50 | The upload ran at 4.5 GB/s, and every notary's core was full. |
| to 70 | **310 times, a notary withdrew "because other notaries cannot connect to it".** All uploads turned to the few that were left. |
| to 210 | 2 GB more were saved. No notary was ready: 274 had withdrawn, and 42 answered too late. We stopped it early, since that state fed itself. |

A notary gave way if any two others answered its pings and sent none. That rule was made for a firewall between halves of a small grid. We take it that a starved notary answers on an open connection, and fails to open one of its own in time.
Those that stayed got all the load, so they stayed starved, and the rest stayed away. [The bug's page](../bugs/few-notaries-make-all-withdraw.md) has the mend.

Starving three of twenty notaries on one machine did not reproduce it. Dropping their outgoing packets did: the other 17 withdrew. With the mend, the same 324 sources then uploaded for two minutes on the real machines, and no notary withdrew.

**A wrong guess:** twice as many sources did not halve the upload. The notaries' cores were the limit all along.

## The second try: the disks filled
Commit 37de79ed with that mend, and with the sources on the 172 workers' machines. It cost 438 core-hours with that trial.

| Seconds | Notaries' cores; workers', % | Saved, GB | A worker's disk, GB | Mappers; reducers running | |
|---|---|---|---|---|---|
| 80 | 100; 92 | 334 | 1.7 | 341; 134 | The job is cut into two passes, and its mappers begin again. |
| 160 | 97; 91 | 722 | 6.2 | 313; 1,043 | **About 900 reducers have begun in 80 s.** |
| 400 | 93; 91 | 1,730 | 20.3 | 328; 1,126 | They begin to find their disks full. |
| 560 | 56; 53 | 2,341 | 20.8 | 150; 1,228 | |
| 720 | 24; 28 | 2,411 | 22.0 | 29; 1,273 | Mapping has all but stopped, with 635 of 3,633 to go. |
| 920 | 78; 15 | 2,416 | 22.5 | 15; 1,263 | The last source ended at 906, and the close took 62 s. |
| 1,040 | 67; 57 | | 19.8 | 345; 698 | The leader ends half of the reducers, by itself. |
| 1,320 | 14; 26 | | 21.6 | 58; 440 | 56 mappers are left. |
| 1,360 | 45; 90 | | 3.2 | 394; 190 | **The job is cut into three passes, and every mapper begins again.** |

It was moving, but three passes needed about 1,800 s more, and the budget had 1,000. **It is a miss.** The leader was never killed, and the root is unchecked.
Three workers lied, and those three were convicted. No worker restarted at its limit of memory. An independent check of the clients' record found no violation: all 68 small jobs were right, in a median of 13 s and at most 170.

**The simulator had given about 1,300 s and no full disk, because we had told it of files.** Their splits are all of one size. With pipes it showed the same picture at once. [The bug's page](../bugs/small-splits-hide-the-shuffle.md) has the two causes, and what each mend gains.
That these were the real run's causes is inferred from that likeness, since the leader logs none of its estimates.

These are not mended:

- **The last 3% of the upload took 350 s.** A few slow notaries had long queues of parts, and sources waited at them for minutes while the others idled. A notary whose processor is slow does not withdraw, and a client does not take a part elsewhere while its notary answers.
- **A pass can be narrowed when 98% of its mappers are done,** which discards them all. The estimate had crossed the line between two passes and three.
- Under that load notaries took each other for silent thousands of times. Each time sets off a survey, so up to 147 were "not ready" at once, although they all worked.

## 4 TB, twice
**Has this release lost what an earlier one could do?** [That one ran 4 TB](twenty-terabytes.md#4-tb-on-disks-as-tight) on 104 workers of one core and 7.4 GB. We predicted 1,300 s and 80 core-hours for the same job, with a killed leader besides.
Such a worker can begin only four reducers, and so could not show the fault above. **Do the mends hold where each can begin twelve?** That is a fifth of the second try. We predicted 1,900 s, 100 core-hours, and no write that finds its disk full.

| | The earlier release | Commit ce325aed | b3fcb98f, with both mends |
|---|---|---|---|
| Workers | 104 of one core and 7.4 GB | 105 of those | 35 of three cores and 23 GB |
| Seconds; until it was acknowledged | 1,229; 409 | **2,345**; 607 | Stopped at 1,215; 565 |
| Passes | 2 | 3 | 3, of which one ended, and the second's mapping |
| Times that the input was sent | 2.2 | 3.8 | |
| Writes that found a disk full | 384, all on liars | 37, all on one machine | **None** |
| A killed leader | No | Yes, for 40 s | The same |
| The root | b786c95c | **b786c95c** | Unchecked |

**The first ended rightly, with no help, but took 1.9 times as long as the earlier release.** A third pass explains about 700 s of that, and the upload 200. We have not traced the rest, nor why it chose three passes. The machines differ, and this run had a client's small jobs beside it.
Its three liars were convicted, and nobody else. An independent check of the clients' record found no violation. All 122 small jobs were right, in a median of 26 s and at most 366.

**The second is weak evidence.** Its disks stood at 22 of 23 GB through two rounds of mapping, and no write failed. But its tasks came out a third as large as at 20 TB, so the old code might have passed too. We stopped it when the budget could not finish it.

The two cost 202 core-hours, which left 33 of the 1,500 that we had for all runs on many machines. **Our predictions were too low every time.**
