# Reducers that start just in time

- **Problem.** On 1 Gbit/s the notaries need hours for a job's witnesses and shards, and the fleet makes them all in minutes. They waited on PCs
  that leave, so a quarter were made again. Each loss also counted against its task, and five sent it to a notary.
- **Decision.** Reducers start as the link takes their outputs. A departure is no failure of a task.
- **Status.** Current. The code is [`policy/pace`](../crates/core/scheduler/src/policy/pace.rs) and [`policy/retry`](../crates/core/scheduler/src/policy/retry.rs).

All figures are simulated, with liars and churn, unless they say otherwise.

## The rules
- **The window.** The reducers that run, and those whose seals have not begun, are twice what the link carries in one reducer's lead time. That time is
  the median from a start to an output, so the window opens by itself when mappers are slow to be made again. Late attempts and outputs that are being
  read do not count, so neither stallers nor slow senders can fill it.
- **It is wider if the shuffle is slow.** A holder should be able to send its part in half of the link's time. What it could not is the share of the reducers that start at once. `homes` is never paced, since its link is not scarce.
- **A pipe seems short at first,** and then all its reducers start. Those beyond twice the window are ended while the upload lasts.
- **A paced queue is no sign of a busy fleet.** Rivals and copies are ordered as on an idle one. Such a shuffle has no quotas, and lowers no line's record.
- **Failures are forgotten** when an output is lost that had served for three times an attempt and a lease, and was never slow. A reducer that
  still lacks an output which nobody holds does not count at all. So a task that crashes its workers, or whose holders hang up at once, still ends on a notary.
- **Lines are timed** only until they could fill the link 16 times. Timing all 25,000, and each newcomer, took 460 s of a full-size upload.
- **A notary with more reads than the median one gets no more.** A read counts for less as it ages, so that stallers block nobody. A slow notary's all
  age, and it ended up with 73 where the others had 12.

## What each change gains
A tenth of `tidewater-1g` with half of the fleet replaced each hour, grouped parts, packed witnesses and copies of the input. Its shuffle is assumed at 0.33 bytes a base. One run each, of seed 102,
which nothing was tuned on. Seeds differ by about 2%, so **the times are weak evidence.** The roofline is 20,100 s.

| Left out | Seconds | Outputs made again, of 41,656 | Notaries' share of the work |
|---|---|---|---|
| Nothing | 22,215 | 3,601 | 0.14% |
| The window | 22,664 | 35,416 | 0.31% |
| Forgetting failures | 22,315 | 3,078 | 0.52% |
| Keeping the lines' records | 22,512 | 8,349 | 1.59% |
| That a seal which has all its bytes takes none of the link | 22,516 | 4,417 | 0.14% |
| Having no quotas | 21,746 | 5,089 | 0.14% |

So the window saves the volunteers nine tenths of what they made again, and the job little time. Dropping the quotas gains no time, and may cost some. It was done for [the leader's sake](simulator-speed.md#the-full-size).

On seed 1, which was tuned on, limiting a slow notary's reads took `miniature` with one of three at a tenth of its link from 469 s to 356, and the tenth of `tidewater-1g` from 53,016 s to 35,135.
The second pair also differs by the copies of the input.

| With the measured bytes, and a tenth of the fleet replaced each hour | Hours | Over the roofline | Notaries' share |
|---|---|---|---|
| A tenth of `tidewater-1g`, seeds 41 and 101 | 6.3, 6.4 | 1.11, 1.14 | 0.40, 0.93% |
| The same with a soil's reads, seed 41 | 10.1 | 1.07 | 0.18% |
| A tenth of `tidewater-100`, seed 101 | 33.0 | 1.20 | 0.01% |
| The same at 10 Gbit/s | 5.0 | 1.41 | 1.05% |

The last misses its aim of 4.7 hours. The link idles for 2,700 s of its upload, because the client's window holds only about 26 of a pipe's largest parts. With parts half as large it hardly idles.
The full `tidewater-1g` took 6.75 hours, or 1.16 rooflines, on seed 1 and with assumed bytes: 0.11 a base of input, 0.33 of shuffle and 0.152 to check.

`homes` takes 114 s, against 112 before this and the day's other changes. Those are means of seeds 41 to 50, which range from 103 to 127.

## On real processes
`assay lab bench commons --legs hostile --bases 250M --workers 20 --site-link 2 --notaries 3 --churn 10 --seed 41`, once, on cores that other work kept full, and before the rules for slow
notaries and busy seals. It took 477 s and had the right root. The window held back 12 of the 80 reducers until half of the tables were proven, and notaries did 0.9% of the work.
That window was about twice as wide as it should be, for the first of the reasons below.

## On real machines
In [the run of 0.5 TB](where-time-goes.md), all 1,920 reducers started at once. The simulator does the same with that run's sizes, and takes 747 s where it took 714. There were two causes:

1. **The bytes to check were guessed at a quarter of the shuffle,** until a table existed. Grouping halves the shuffle, and leaves those bytes as they are. The guess was 23 GB, and the truth 34. It now goes by the unpacked input.
2. **The rule was all or nothing.** It applied if the link needed twice as long as a holder. By the guess that was 192 s against 109, so nothing was paced. Now the window widens by degrees below that mark.

With both, and [the new widths](widths.md), that simulated job has about 390 of 1,128 reducers under way during its upload. It takes 790 s against 779 (three seeds and two, with a review every 2.5 s), and makes 930 outputs again, against 1,530.
Its window stays wide afterwards. A worker leaves every 4.5 s, so some mapper is nearly always being made again, and reducers end in waves.

## The last reads
A tenth of `tidewater-1g` ended with ten minutes in which a few seals got nothing. We suspected their holders' NATs. A trace showed that five of them had one holder, for two reasons:

- **An output that waits for the link is asked of nobody,** so its holder looked idle, and the same fast lines were chosen again and again. In a paced shuffle, placement now counts what a worker has had of the stage. That also does the work of the quotas that such a shuffle lacks.
- **A holder's second output waited until the end of the job.** Reads are in a fair queue, whose time passed only when a holder's second read began. Here nearly every holder is new. Now it passes with each read.

Together they took seeds 1 and 2 from 22,608 and 22,547 s to 21,975 and 22,596, and seed 3 takes 21,737. [The upload's window](full-link.md#the-window) gained about 100 s of that.

## Graph tasks that wait for a core
In a real run of 2 TB on workers of one core, notaries ran 460 graph tasks in 40 s. Those tasks had waited a mean of 20 s for a core, and computed for 2. By our reading they ran late behind other reducers, and a late member's rival is a notary's.
A member's clock now stands still while earlier reducers or their members have all of its worker's cores. That has run only in the simulator.

## What failed, and wrong guesses
- **Pacing without [copies of the input](split-copies.md) is a loss under heavy churn.** Later reducers need every mapper again, and the link cannot make them
  as fast as they go. `miniature` with 30 fleets an hour took 746 s, against 403 before and 268 with the copies. The two landed together.
- **The lead time from when the last 31 finishers had started** includes the time in which those 31 finished. It grew with the window, which
  then held 294 of 400 reducers. Each attempt's own time does not.
- **Readers' measurements of uplinks.** A paced holder is asked for little, and its record fell to the least that is believed, a fortieth of its line. That
  inflated this window, the [mappers'](work-in-time.md), and the number of seals at once. We had thought of the records as the lines' rates.
- **Counting an untimed line as twice the fastest third** left the link 83% full, once few lines were timed. As one of that third, it is at 93%, which is all that headers leave.
- **We expected the last reducers of a long job to be ordinary.** They took up to 13,000 s too long. A joint seal asks 32 holders at a time, so the holder of one member
  seemed to send nothing. Its member was copied to yet another worker, and the seal begun again, every 25 s, which scattered the members further. The guard
  against that was off, because bursts of reports had put the link's best rate at three times its capacity. Now that rate is bounded, and a holder
  of under a sixteenth of what a seal lacks is not judged. With one fleet an hour, the tenth went from 27,000 s to 23,416 (seed 1, with the idle-fleet rule too).
- **Twice the reducers for 100 TB gain little.** At 10 Gbit/s a tenth ends 9,002 s after its upload with 768 reducers, and 9,249 s with 384 (seed 1). They would
  double the 48 million pieces, which the ledger's bound of 64 million does not allow. [The planner stops at 6,400 at most](widths.md).

## What is left
- A notary still runs each reducer whose seal a liar has broken. That is nearly all of the notaries' share of the work.
- A stage's size is its median output's. Real graph tasks' outputs are skewed, which the simulated ones are not, so the real window will be wider than meant.
- The link still idles for some minutes after the upload and at the end. `tidewater-4x` was not run again.
- The first reducers of a pipe fetch for some minutes in vain.
