# Climbing to twenty terabytes

- **Problem.** Nothing over a terabyte had ever finished, so the project's central claim rested on a simulator. The brief's job needs about 17 TB of disk, which no one machine of ours has.
- **Plan.** Rent disks and not cores: machines of one core, 4 GB of memory and 25 GB of free disk. Each is a notary or a worker, and the notaries' machines also make and upload the reads.
  The input has two copies, and no link is limited. **So this tests volume, and not home lines.** Each rung's question was written before it ran, and a rung is climbed only if the one below holds.
- **Result.** 20 TB finalized in 32 minutes, in one run that we had to help once. Its total and 15 million sampled k-mers agree with an independent count.
  **Two more tries without help stalled, and we stopped them.** With their causes mended, [4 TB on disks as tight](#4-tb-on-disks-as-tight) ran with no help. 20 TB has not run since.

| Rung | Question | Stop it if |
|---|---|---|
| One machine | Do the harness, the check and the timeline work with hundreds of notaries? | |
| 1 TB | With each machine loaded as in the full run, are disk and CPU as estimated? Is the root that of [the earlier terabyte](terabytes.md)? | Nothing is proven for five minutes. |
| 4 TB | Do costs stay level as notaries multiply? Do the promises hold when machines fail at the peak? | The same. |
| 20 TB | Does the brief's job finalize rightly, with 2% liars and 10% churn an hour? | The same, or what is left of the budget could not finish it. It starts only if 4 TB predicts under 850 core-hours. |

No more than 500 machines could be had, where the plan for 20 TB needed 900. The notaries' disks take 322 of them. So the last rung has 175 workers of three cores, whose disks hold three quarters of the shuffle, and it also asks: **do [passes](../passes.md) work at full size?**
From the runs below we predict three passes, 1,900 s and 650 core-hours.

## The runs
Each is one run, on `natural` reads from pipes, with 10% churn an hour and no limit on any link. Times include the upload. [measuring.md](../../contributing/measuring.md#terabytes-on-many-machines) has the commands.

| | 1 TB, before passes and the joint seal | 1 TB, cut into four passes | 4 TB, with faults | **20 TB** |
|---|---|---|---|---|
| Notaries; workers, and their cores | 16; 26 of 1 | The same | 64; 104 of 1 | 322; 175 of 3 |
| Liars; convicted | 1; 1 | 1; 1 | 2; 1 | 4; 3 |
| Mappers, reducers, graph tasks | 4,161, 1,280, 19,200 | 3,730, 1,920, 19,200 | 1,967, 2,000, 80,000 | 3,193, 3,840, 399,360 |
| Seconds; of those, until it was acknowledged | 1,368; 821 | 1,960; 544 | 1,334; 789 | **1,892**; 711 |
| Shuffle; result, GB | 259; 17 | 258; 17 | 966; 69 | 4,823; 348 |
| Times that the input was sent | | 5.2 | 1.6 | 2.2 |
| Outputs made again; tasks run by notaries | 95; 30 | 15,227; 2,347 | 784; 4,864 | 3,476; 875 |
| Notaries' CPU-seconds for each TB | 6,900 | 6,500 | 4,600 | 5,100 |
| Workers' CPU-seconds for each TB | 13,200 | 26,400 | 12,900 | 15,500 |
| Most memory of a notary; of a coordinator, MB | 1,084 | 1,122 | 1,005; 272 | 1,144; 609 |
| Workers that restarted at their limit of memory | 57 | 0 | 3 | At least 3 |
| Status at p99, ms | 9 | 16 | 33 | 41 |
| Root | 78c2806f, as [before](terabytes.md) | The same | b786c95c, seed 404 | 2c700974, seed 2020 |
| `lab check`: k-mers in all | 383,841,090,085 | Not run | 1,535,364,942,039 | 7,676,825,239,338 |
| Sampled k-mers that are equal; rightly absent; wrong | 224,968; 548,740; 0 | | 896,856; 2,180,481; 0 | 4,456,756; 10,835,468; 0 |

Some of the liars lie once, in one stage. We did not record whether those that were not convicted ever struck. Machines that were lost took their CPU figures with them.
Costs stayed level as the notaries went from 16 to 322.

### One machine
320 notaries on 32 busy cores all became ready in the end, but their first handshakes starved the coordinators for 200 s, and no job ran. That said nothing about separate machines, so we went on.

### 1 TB
The first run showed two faults. The C library kept the kernels' freed memory, so workers reached their limit and restarted: they now give it back first. And 108 attempts were given up because busy notaries got one short try each: the wait now doubles.

The next run, with passes, crawled and was stopped. The one after it finalized, but in [four passes where one would have done](../passes.md#the-design-that-lost). We deleted that model, and tested the deletion on the next rung and not on this one.

### 4 TB
During the upload we killed the leader's programs for 30 s, then a notary's. We cut off a coordinator, four notaries and eight workers for 30 s, destroyed a notary, and destroyed a tenth of the workers. All 65 sources finished with no help, and the result is right.
The data were on disks that keep unsynced writes, so this did not test a true loss of power. Only the sources and one watcher recorded what they saw: no independent record was held against every promise.

![The run of 4 TB](four-terabytes.svg)

Two false starts came first. The door refused the job for want of 219 MB, since we had claimed 80 GB for a result of 69. And the lab put a file in a worker's folder before the worker had claimed it, so that worker would not start.

### 20 TB
| Seconds | What happened |
|---|---|
| 0 to about 520 | 171 sources uploaded 2.4 TB. Mappers ran for the first of two passes, and reducers collected their pieces. |
| to 711 | **Closing the upload took about 190 s.** The client confirmed one source after another. [That is mended](#closing-the-upload). |
| to 815 | **The job stood still, with 60 mappers to go.** Waiting reducers had filled every disk. We raised the workers' limit from 22 to 25 GB, and it went on. [Our mend](../passes.md#the-stall-at-20-tb) was not enough. |
| to 1,260 | The first pass ended. We then replaced the three coordinators, one by one, by a build with the first mend. Work resumed within 20 s. |
| to 1,892 | The second pass, with no help. |

![The run of 20 TB](twenty-terabytes.svg)

It cost about 740 core-hours with its start and its check.
So the final scheduler has not run this job, and no build has run it from end to end without help. The ETA was of no use while the job stood still, and the share of work done showed 98% from the middle of the second pass's mapping.
Notaries of one core often took each other for silent, over 16,000 times, with no harm that we saw. One notary's machine was lost during the check, and the shards that were fetched afterwards were whole.

### 20 TB again
**Does one build run the job from end to end with no help, on the disks on which it stalled? And is the close still slow?** Only hundreds of notaries' disks can show the second, and only full-size mappers the first.
It has the same machines and reads, so the root must be the one that was checked. We predict 1,750 s and 600 core-hours, and stop it if nothing is committed or proven for five minutes.

**The first answer is no.** The two tries cost 595 core-hours together, and what was left of the budget could not pay for a third.

| | Commit c682ce76 | Commit 1f04f278 |
|---|---|---|
| Acknowledged after, s; of those, the close | 577; 30 | 547; 26 |
| Mappers that were left then, of 3,170 | 37 | 34 |
| What followed | Two more were done in three minutes. | Twenty were done in 160 s, and then none for three minutes. |
| The pass was halved at | 740 s | 880 s |
| Then | Most workers gave up mapper after mapper for want of disk. | The same began. Three machines had also been lost. |

[passes.md](../passes.md#the-stall-came-back-twice) has the three causes and their mends. We began the second try knowing of one of them, in the hope that no pass would be halved. A small cluster with disks as tight would have shown all three for a fifth of the cost.

### 4 TB on disks as tight
**With those mends, does a job that fills the disks during its upload run to its end with no help?** One machine ran 4.8 Gbases in three passes on disks as tight, but from a file, and too quickly for early reducers to fill them.
This is a fifth of the 20 TB run: 64 notaries, and 104 workers with 7.4 GB each. Its mappers are a third as large, so one takes the same share of a disk. We predict 1,900 s and 115 core-hours, and stop it if nothing is committed or proven for three minutes.

**Yes.** Commit 6f1d4c9f, with a trace of the scheduler added, finalized in 1,229 s, of which 409 were the upload. It cost 65 core-hours, on 102 machines.
The root is b786c95c, which `lab check` had confirmed in the first run. All three liars were convicted, and nobody else.

| | |
|---|---|
| Passes | Two, and neither was halved |
| Mappers that were expected at first; that came | 1,939; 1,956. The last ran as they came. |
| Outputs made again, beyond the second pass's mappers | 113 of 84,036 |
| Tasks run by notaries; times that the input was sent | 472; 2.2 |
| Attempts that found their disk full | 384, all on two liars. A lab liar keeps every piece, and so twice what the leader has counted. No honest worker's log has one. |
| Status at p99 | 22 ms |
| The ETA | It put the end at 3,200 s all through the first pass, and within 150 s of the truth for most of the second. [That is mended](../eta.md#passes-after-an-upload), in the simulator. |

20 TB should take as long on five times the machines, or 320 core-hours. Only 230 were left.

### Closing the upload
The close has both holders read every part through. Commit f26118ca skipped that for a file which the same process had just written, and whose time of change was the same. An independent check flipped a bit beneath the file system, and the job was acknowledged without its input. Commit 6e44535a removed the shortcut, and `silent-damage` is now a test.

The reading was never the problem. The client kept 64 requests open for 322 notaries, and waited for the slowest after each of 171 sources. With a queue for each notary, the close takes 26 to 30 s, and still reads everything.

## The simulator beside these runs

    profile terabyte 1 --notary-cores 1 --notary-mbit 2000 --worker-mbit 2000 --disk-mb 22000 --bases B --workers W --cores C --notaries N --upload-cores SOURCES --mappers M --reducers R --graph-tasks G

| Seconds: real; simulated | 1 TB, first run | 4 TB | 20 TB, first run |
|---|---|---|---|
| Until it is acknowledged | 821; 150 | 789; 150 | 711; 149 |
| From then on | 547; 404 | 545; 457 | 1,181; 1,440 |
| In all | 1,368; 554 | 1,334; 607 | 1,892; 1,589 |
| Error | -59% | -55% | -16% |

It is one seed each, and the 2 Gbit/s are a guess. **The simulator is far too hopeful where cores are the limit.** It charges no CPU for making the reads or for the network, and it had none of the faults of the 4 TB.
The small error at 20 TB is luck: it ran more passes than the real job, and met no stall. Where lines are the limit, as in `homes` and `miniature`, it is [within a tenth](fifth-release.md) of a quiet machine.
