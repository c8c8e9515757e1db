# Estimating the time left

- **Problem.** A job had no ETA, and the dashboard's headline counted verified tasks: it said 1% at 17 s of a 25 s job. The aim was an ETA within a
  quarter of the truth, from a third of the way through `pilot`.
- **Decision.** Measure a job in what it needs of three resources: the workers' uplinks, the notaries' links and the workers' cores. The time left is what the most needed one
  would take at full capacity, divided by the recent utilization of the busiest.
- **Result.** In 8 real legs of `pilot`, the predicted end was never off by more than 24% of the job's time. Measured against the time that was *left*, the aim is
  **missed**: 2 of the legs were off by more than a quarter before the last tenth of the job, the worst by 39%, and every leg is in its last seconds. At full size, simulated, it is off by up to 38% of the job.
- **Since then,** the time left is also at least [the critical path](#the-last-tasks). That mended the worst errors of a fleet that is mostly idle. With [the last task and its repair](#the-last-task-and-its-repair), calm `homes` is near the aim in the simulator.
- **Status.** Current. The code is [`schedule/forecast`](../crates/core/scheduler/src/forecast.rs).

[The glossary](../docs/glossary.md#measuring) defines *leg*.

## How an ETA is judged

"Within a quarter of the truth" has two readings, and the benchmarks report both. All figures count from a third of the way between the acknowledgement and the end.

| Figure | Is |
|---|---|
| Of total | The worst error in seconds, over the job's whole time. It says how well the time of the end was predicted. |
| Of remaining | The worst error over the time that was really left, up to nine tenths of the way. No estimate can meet this to the very end, where the divisor is zero. |
| Within | The share of all ETAs, to the very end, that were within a quarter of the time left. |

## Why tasks cannot be counted

In `pilot` no reducer finishes for the first third of the job, though the uplinks are full. Then a quarter of them finish within 20 s, and almost none in the next 20 s.
The scheduler already knows how many pieces each running reducer still lacks, so the forecast counts those, and progress becomes nearly a straight line.

## What was tried

We recorded the scheduler's figures once a second in simulated runs (`pilot` and `miniature` with seeds 1 to 6, calm and with liars and churn), and replayed them through each candidate.
The candidates were scripts, and are not in the history. The table has the worst error over the time left, from a third to nine tenths of the way, in any of those runs. A minus means too optimistic.

| Candidate | `pilot` | `miniature` |
|---|---|---|
| Bytes that workers must send, at the average rate since the start | +49% | +58% |
| The same, at the rate of the latest half of the job | +28% | -64% |
| The same, at the rate of the latest quarter | +30% | -72% |
| Three resources, and the bottleneck's own recent rate | -30% | +49% |
| The same, without counting seals that are under way (latest third) | +30% | +628% |
| Three resources and the busiest one's utilization, plus the last task's transfers | +22% | +160% |
| The same, adding the last task only when uplinks are the bottleneck (the first in Rust) | 35% | 50% (one run) |
| **The same, telling the bytes for the next stage from those for notaries** | **21%** | **36% (one run)** |

The last two rows ran under a newer scheduler than the others, and their figures have no sign.

- **The average since the start** is too slow, because uplinks idle while the first mappers compute.
- **One resource is not enough.** In `miniature` the notaries' link is scarce. Workers' bytes flow quickly until the last minute, and then crawl.
- **Seals must count while they are under way.** On a scarce link they all run at once and all finish at once, so the job looked stalled for 45 s.
- **The tail is real.** Uplinks cannot stay full to the end, and without the last task's transfers the estimate was half too low in the last minute. Our first guess
  for that tail was the scheduler's own estimate of an attempt. It came to 800 s, because it assumes that the last stage reads all that the graph stage writes, where in truth it reads a kilobyte from each task.
  The same mistake counted witnesses and result files as read by workers. The ledger has the sizes of the pieces of small tables, so the forecast now looks there.

## Figures

The formula was fixed before any run below. Seed 1 of the real benchmark was looked at during development, and is left out.

    assay lab bench pilot --seed 2 --legs calm,hostile --t 240 --json

These are real processes, from a development build on three cores of a busy machine. Seed 5 ran after workers began to fetch input during the upload.

| Seed | Leg | Seconds | Of total | Of remaining | Within |
|---|---|---|---|---|---|
| 2 | calm | 293 | 9% | 26% | 85% |
| 2 | hostile | 320 | 6% | 24% | 86% |
| 3 | calm | 272 | 10% | 23% | 86% |
| 3 | hostile | 309 | 24% | 39% | 83% |
| 4 | calm | 276 | 13% | 19% | 88% |
| 4 | hostile | 320 | 5% | 7% | 90% |
| 5 | calm | 272 | 7% | 20% | 86% |
| 5 | hostile | 301 | 6% | 17% | 92% |

In the worst leg the estimate was half a minute too high for about 20 s, and over a minute for a moment, just as the first reducers finished. We did not find the cause. A stage's size is the mean of its outputs so far, so one odd output among the first few
could do that.

    cargo run --release -p assay-sim --example profile -- pilot 11 --leg calm --quiet

These are **simulated**, on seeds that development never saw. Each cell is the worst run.

| Profile | Runs | Of total | Of remaining | Within |
|---|---|---|---|---|
| `pilot`, calm | 20 | 17% | 32%; 1 run over 25% | 80% |
| `pilot`, liars and churn | 20 | 9% | 48%; 4 runs over 25% | 71% |
| `pilot`, unchecked | 3 | 12% | 28% | 81% |
| `pilot`, with lines that fail and PCs that sleep | 3 | 26% | 73% | 4% |
| `miniature` | 6 | 10% | 33% | 91% |
| `terabyte` | 2 | 2% | 3% | 96% |
| `tenth` (of the full-size job) | 1 | 30% | 59% | 24% |

`tenth` was run again after workers began to fetch input during the upload, and gave 28%, 87% and 39%. Three seeds of the full-size job were off by up to 38%, 33% and 24% of the whole time, and by nearly all of the time left.

## The last tasks

On 800 real workers the ETA said "1 s" for most of the last 75 s, while a few tasks were made again: their bytes were nothing to such a fleet. In the simulator, a job that waits
for one slow line gave the opposite error too, because a utilization near zero is the divisor. Three changes:

- The time left is at least the critical path: what the slowest lines still owe, then one task of each unfinished stage, then the outputs that wait for those, over the bottleneck.
- The notaries' inbound link is a resource of its own, whose capacity is its configured limit, or 1 Gbit/s for each notary, until more has been seen. It had shared one figure with the outbound link.
- A fall in utilization is believed only down to half of its peak.

These are **simulated**, one run each, with the scheduler that times uplinks. Each cell has *of total*, *of remaining* and *within*. All were looked at while the formula was chosen,
so they flatter it. The last is `profile tenth 1 --bases 3e10 --workers 200`.

| Run | Before | After |
|---|---|---|
| `pilot`, calm, seed 101 | 7%, 25%, 85% | 7%, 25%, 85% |
| `pilot`, liars and churn, 102 | 9%, 16%, 91% | 9%, 16%, 91% |
| `miniature`, 103 | 6%, 26%, 94% | 5%, 15%, 97% |
| `homes`, calm, the worse of 11 and 12 | 20%, 165%, 63% | 20%, 165%, 63% |
| `homes`, liars and churn, the worst of 13 to 16 | 37%, 84%, 12% | 33%, 84%, 6% |
| A small job on a wide fleet, whose notaries' link is scarce | 1,066%, 2,736%, 25% | 36%, 77%, 23% |

In the last run, the share of ETAs that were under a quarter of the time left fell from 19% to 9%. The full-size job was not run again.

We expected the slowest line to settle it, since in `homes` the job visibly waits for one. Going by the single slowest line did bring calm `homes` from 165% to 33% of the time left. But it made calm `pilot` worse, from 85% within to 70%:
while every line is busy, the one that looks slowest soon catches up. Weighting it by the share of idle lines made `pilot` with churn worse instead. The present formula is the cautious one.
With churn, `homes` ends in one or two rounds of repairs that have not yet begun a third of the way through, and no formula that we tried foresaw them.

## The last task, and its repair

Calm `homes` was off by 150% of the time left, and always near the end. The estimate added the whole way of one reducer, from its first piece to its shard, even when every reducer had finished.
With churn it was too low instead, by just about that much. So the two are now apart:

- **The tail** is one output of each unproven stage going up a typical line. It is always added.
- **A repair** is the whole way. It is added with the chance that a worker leaves meanwhile, going by the recent departures.

The notaries' two directions now have one utilization, since they take turns. The form was chosen by replaying seeds 4 to 6 of six profiles. [The figures](balance.md#on-fresh-seeds) are from other seeds.

## Joint seals and passes

In simulated `tenth`, no ETA at all was within a quarter. Seals that are under way were looked for in the shards' stage, but a joint seal is an attempt at the table's, so half of all the bytes went uncounted until their seals ended.
With that mended, 59% are within a quarter, and the worst error fell from 47% to 16% of the job (seed 1). Mappers also count once for each pass now, and a built-in stage that has not run is taken to compute as long for each byte as the one before. That changes nothing where lines are the limit, and was not measured alone.

## One tail

The tail was added whole to the workers' figure, and by half to the other two. Three quarters for all is simpler, and no worse. These are the shares of ETAs within a quarter, simulated, as the mean of the three seeds on which it was chosen.

| | Calm `homes` | With liars and churn | `pilot` | `miniature` |
|---|---|---|---|---|
| Before | 78% | 84% | 72% | 50% |
| After | 88% | 86% | 85% | 57% |

`miniature` swings between 50 and 88% with any change to the scheduler, since its last repair is a tenth of what is left.

On `computing` only a quarter are. Commit c8078473 judged a stage that has not run by its declared fuel. That is a limit and no estimate, and gave an ETA 700 times too long. Counting the progress of running tasks did not help after that stage had run either, so neither stayed.

## Passes after an upload

At 4 TB the time left was put at four to five times the truth for the whole first pass. The notaries' outbound capacity is learned from its best rate, and that pass had been mapped before the forecast began. So the next pass's input was expected at the pace of a few repairs.
A job in passes now takes that link to be as wide as the inbound one. In three simulated jobs of that kind, the worst errors fell from 7, 47 and 71% of the job to 7, 9 and 17%.

## Behind a scarce link

Such a job's end was misjudged both ways. With heavy churn or a slow notary, minutes of repairs or of one notary's reads followed the last full second of the link.
At 10 Gbit/s the tail and a whole repair were added, although both overlap with the other reads. We recorded the scheduler's figures in 21 simulated runs, and
fitted a few weights to them by coordinate search. Where the link is scarce, the time left is now the sum of:

- the bytes left, at no less than 80% of the link, or the earlier figure if that is more;
- three quarters of how far the slowest notary is behind the median one, each judged by the pace of the reads that it has;
- the wait for a silent worker and a quarter of a repair, times the chance that one of those under way falls silent meanwhile.

The table has the shares of ETAs within a quarter, simulated. *Before* is of the seeds that were fitted to, and *after* of others. The scheduler changed in between too.

| | Before | After |
|---|---|---|
| A tenth of `tidewater-1g`; with a soil's reads | 96%; 63% | 85%; 98% |
| `commons` | 57, 16% | 90, 88, 86% |
| `miniature` with 30 fleets an hour | 4, 4% | 76, 76, **5%** |
| `miniature` with one notary of three at a tenth of its link | 1% | 60, 43, 59% |
| The tenth of `tidewater-1g` with such a notary | 1% | 34% |

So the aim of 80% is **missed with a slow notary and with the heaviest churn.** The run with 5% ended in over a minute of repairs. The last of each three, and the tenths, also have the bound below.

- **No ETA is less than the last task and its repair.** Without that bound, a short job on an idle fleet was far too low in its last seconds.
- **The link's capacity was its best burst,** which put a tenth of `tidewater-100` at 2%. Going by the stated rate, the same seed has 98%.
- **One read whose holder had gone** made its notary seem hours behind, and one ETA was off by twice the job. So it takes three reads, with holders that are heard.
- **Convicted liars counted as departures,** although nobody waits for them. That doubled a short job's ETA. Only silent ones count.
- **Further rounds of repairs,** as the logarithm of the expected losses, fitted no better than one round.
- The same form fitted `homes` and `pilot` worse than the old one, so they keep that.

## The link's own pace

At full size that sum was within a quarter in only 58 to 75% of the readings. It left out the last read, which one home line takes minutes to send. And once [a slow notary's last seals had rivals](slow-notaries.md#rivals-for-the-last-seals), its second term was wrong.
It has been replaced by this:

- the bytes left, at the share of the link that the job has had **while reads were queued**. That is a moving average over a third of the job, and starts at 85%;
- half of the last read's time on a typical line, or the longest seal's own time once all have begun;
- `ln √(1 + x²)` waits for a silent worker and repairs, where `x` such losses are expected during one. That is next to nothing for a few, since the likeliest end has none. A repair counts for no longer than the wait: counted whole, it doubled the ETA of a job with very large tasks.

Until a reducer has finished, the bytes are [the pacing's guess](paced-reducers.md#on-real-machines). The earlier guess had shown 19 s with 179 to go, on real processes.

We replayed 38 recorded runs through four forms of the last term, and a few values of each weight. The table has the mean share of ETAs within a quarter. *Before* has the same scheduler, and the seeds that were fitted to.

| Simulated | Before | Replayed | On other seeds |
|---|---|---|---|
| A tenth of `tidewater-1g`; with one notary of three at a tenth of its link | 94%; 50% | 97%; 98% | 98, 99%; 99% |
| `tidewater-1g` at full size | 58 to 75% | | 92, 95% |
| The same tenth at 10 Gbit/s | 77% | 81% | **52%**, with `natural` reads |
| A tenth of `tidewater-100` at 10 Gbit/s | | | **21%** |
| `commons` | 83% | 87% | |
| `miniature` | 86% | 87% | 92% |
| The same with such a notary | 49% | 79% | 84% |
| The same with 30 fleets an hour | 28% | **44%** | |

The full size, `miniature` and the slow notaries ran before the limit on a repair and the guess. **At 10 Gbit/s the aim is missed.** Such a job ends with its slowest line's read, up to half an hour after the link has fallen idle, and the estimate knows only the typical line.
**The heaviest churn still misses the aim.** Such a job of two minutes ends with from 15 to 50 s of repairs, and nothing tells which.
For the same reason some runs of `miniature` are poor: a holder falls silent in the last seconds, which adds an eighth to the job. Of the 20 seeds of its test, 1 is now poor, where 5 may be.

## During an upload

What the seals will read follows from how well the reads group, since both grow with their diversity:

| Bytes a base | `natural` | `ocean` | `soil` |
|---|---|---|---|
| [Grouped reads](read-coder.md) | 0.042 | 0.099 | 0.161 |
| [What seals read](packed-witness.md) | 0.063 | 0.140 | 0.253 |
| The ratio | 1.50 | 1.41 | 1.57 |

So the client adds one and a half times the grouped input, at 90% of the stated link, to what its upload has left, and shows that in its progress bar. These are three synthetic samples, and real reads may have another ratio.

On real processes, with 600 Mbases and 10 Mbit/s, 8 of 11 readings were within a quarter for `ocean`, and 4 of 5 for `natural`. The first of each was three to six times too high, since the wait for binning counts as sending.
Our first version took the bar's position for the share that was saved. Parts in flight were half of that small job, and it was five times too low.

## What it cannot see

- **An upload of plain parts,** of unknown size, or to a link whose rate was not stated. The coordinators have no ETA until a job is acknowledged.
- **Stragglers and repairs that have not happened yet.** The poor rows above are jobs that end in a long tail.
- **The computing of a user's stage, until one of its tasks has finished.** A pipeline whose last stage is its heaviest gets too low an ETA until then. No such pipeline was measured.
- **The time before a new leader.** The history is soft state. After a failover there is no ETA for some seconds, and then a noisier one.
