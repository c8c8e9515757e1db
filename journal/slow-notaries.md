# A slow notary withdraws

- **Problem.** One of eight notaries at a tenth of its line made a job 4.5 times as long, and a dead one 1.1 times. Three eighths of all saves waited for its copy, and it kept its part of the reads and seals.
- **Decision.** Notaries compare the times of their writes to each other ([`laggards`](../crates/infra/store/src/laggards.rs)). One of which two complain [withdraws](withdrawal.md), so clients, workers and the scheduler see a death, which they already handle. The other notaries write to it last, and still read and count its copies.
- **Result.** 1.2 times as long, with a third or a tenth of its line.
- **Status.** Current. It also notices [a line that is slow only outwards](#slow-only-outwards). For a slow processor, [the last seals get rivals](#rivals-for-the-last-seals).

## Measurements
Eight notaries with a line of 8 Mbit/s each, 16 workers on 100/20, and 400 Mbases of natural reads. `tc` slows both directions of one notary's port, with 200 ms of buffer. Every job gave the reference's root.
One run each, on five shared cores of a busy machine, where the lines were the limit. The start is a release build. The other column is a development build, and has [the new window](full-link.md) too.

| Seconds for the job (and its upload) | The start | Now |
|---|---|---|
| Calm | 72 (51), 72 (49) | 77 (56), 76 (58) |
| One is killed in the upload's first seconds | 82 (61) | 81 (56) |
| It slows to a third | 171 (128) | 93 (67) |
| It slows to a tenth | 322 (242) | 94 (67) |
| The same, 30 s into the upload | | 102 (82) |
| It is killed at that moment instead | | 91 (74) |
| It slows to a tenth 5 s after the upload | | 73 (51) |

Only the slowed notary ever withdrew. It did so 22 to 32 s after a fault in the upload, which is most of what the fault still costs, and 6 s after the last one. During an upload every copy waits in a queue, so four times the usual time is long.

**The calm job has become 5% slower.** We suspect the new window, which keeps fewer small parts in flight than the old one did, so that a notary with a line of its own is sometimes idle. That was not tested by itself.

Not measured: a slow disk.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| The client, the store, the workers and the scheduler each get a rule for slowness | Four mechanisms, and the workers' word cannot be trusted. |
| A save sends one more copy whenever one is late | On a full link every copy is late. It helps no read and no seal. |
| A notary judges its own rates | It cannot tell a slow line from little work. |
| **Writers compare, and the laggard withdraws** | Writes go from every notary to every other in most of a job, and take in both the line and the disk. |

## Not withdrawing by mistake
- A write is compared only with writes of like size that other notaries have finished meanwhile. If the writer is slow, or all are, nothing lags.
- Copies within a site are not compared with those that leave it. So a second site is never given up for being far away.
- No write lags before 4.5 s, and the time in which a notary was silent does not count. A pause is left to the failure detector.
- It takes two writers, and a majority that is at work without the laggard. When that is gone, the laggard returns.
- What makes an object saved has not changed: the same number of synced copies, at two sites. Where the laggard is the only other site that answers, a save waits for it.

It returns once it has caught up with what it missed, or [has kept up with it for 30 s](bugs/slow-notary-stays-out.md). A line that cannot carry its share does neither while the writes go on. After ten minutes it is tried again in any case.

## Slow only outwards
Such a notary takes parts and copies as fast as any, and then holds up their saves. So notaries also time the writes that they receive, and complain of a sender by the same rule.

- A notary that has lately used half of its declared link in one direction ignores complaints about that direction. It is only busier than the others. One that has no declared link cannot tell.
  At first that held only for sending. Then, just after one notary had been paused for 9 s, a healthy one withdrew for 6 s, which we put down to its queue of incoming copies.
- A receiver pings the sender of a long write, so that a pause shows as silence.
- It misses no write, so it would be back at once. It stays away for twenty times its lag, which is 90 s or more, and is then tried again.

These are the grid and the job above, with grouped reads, one run each, three grids at once on three cores of a very busy machine. The fault comes in the upload's first seconds. The times of saves and seals are the notaries' own, and with 88 and 74 of them the slowest 1% is the slowest one.

| | Before: seconds for the job (and its upload), release build | Now, development build | Saves: median, slowest 1% | Seals: the same |
|---|---|---|---|---|
| Calm | 41 (22) | 48 (30) | 2.2 s, 7.7 s | 4.6 s, 8.6 s |
| One is killed | | 54 (36) | 1.9 s, 8.3 s | 5.5 s, 10.6 s |
| One sends at a tenth of its line | Stopped at 204 (124) | 69 (42) | 2.3 s, 9.4 s | 9.9 s, 20.7 s |
| One is stopped for 95 ms in every 100 | 40 (22) | | | |

That is 1.44 times the calm job, where it was over 5. **The aim of 1.3 is missed** in so short a job, of which the time to notice is a large part. The notary that was mostly stopped withdrew even before this change, since its writes lagged.
A second run of the slow sender took 69 s too. Beside it, one that was stopped for 90 ms in every 100 withdrew, and the job took 59 s, with a slowest save of 27 s and seal of 12 s.
Side by side, the development builds took 35 and 40 s for the calm job before, and 38 and 37 s now.

The finished code ran once more, with four grids at once on eight shared cores. Only the slowed notaries withdrew.

| | Seconds for the job (and its upload) | Over calm | Saves: median, slowest 1% | Seals: the same |
|---|---|---|---|---|
| Calm | 29 (15) | | 2.4 s, 7.6 s | 6.9 s, 9.8 s |
| One is paused for 9 s | 31 (18) | 1.07 | 1.8 s, 5.3 s | 6.9 s, 10.1 s |
| One sends at a tenth of its line | 38 (18) | 1.31 | 1.9 s, 6.8 s | 8.0 s, 15.6 s |
| One has a tenth of its line each way | 45 (18) | 1.55 | 2.0 s, 8.7 s | 8.1 s, 18.7 s |

The last costs 16 s, and cost 18 s in the longer job at the top. Most of it comes after the upload.

## Slow receivers blamed healthy senders
An independent check cut the inbound lines of five notaries of eight to 0.8 Mbit/s during an upload. A healthy one then withdrew, in three runs of three. A full line lets a few writes through and stalls the rest, and a write was compared only with those that had finished.

So a notary now complains of no sender while **most others that have lately sent to it have a write that has taken half as long.** We logged every complaint in four such runs, one with six slow lines, and in four with one slow sender. Then we tried each rule on those logs.

| A notary makes no complaint of a sender if | False complaints | Seconds in which two blamed one healthy notary | True complaints |
|---|--:|--:|--:|
| (before) | 497 | 65 | 826 |
| two complain of it itself | 246 | 6 | 826 |
| one complains of it | 159 | 2 | 826 |
| most other senders' writes have taken a quarter as long | 26 | 0 | 805 |
| **most have taken half as long** | **30** | **0** | **826** |

Our first guess was the second row. But of five slow notaries only three may be left out, so nobody complains of the rest.

In four further runs with the new rule no healthy notary withdrew, and in two with a slow sender that one withdrew as soon as before. The first proves little: none withdrew in our own runs of the old rule either, probably since a busy notary ignores complaints. A test of the store fails without the rule, four times in four.
If most notaries are slow only to send, none of them now withdraws, as when all are slow.

## A slow list kept the others unready
On 40 real notaries, one was cut to 5 Mbit/s while another lost power. Then 24 said "checking which copies it lacks", and one of them added that another had not answered within 30 s.
A notary that restarts makes all others survey their disks, and a survey waited for the list of every notary that was not silent.

A survey that keeps its notary unready now [goes without a last list that lags](../crates/infra/store/src/late_lists.rs), as it does without a silent notary's. It then confirms nothing and calls nothing lost. A notary that has not caught up since it started still waits for all.
A test with a held list shows it. On one machine the same faults did not bring the message about, perhaps since the lists were short.

Being unready stops no transfer. So this does not explain why the input's way out to workers fell to 15 to 50% of the link in that run. That came from the workers' governors, when a notary that they probe was down.

## Rivals for the last seals
A notary that is slow and does not withdraw gets no more seals than another has. So it costs little until the end, when it still has those. Once no read is queued, a seal now [gets a rival](../crates/core/scheduler/src/policy/redo/notaries.rs)
on a notary with less to do, if it has over twice as long to go as a whole one usually takes. While it fetches, most of its notary's other seals must be as slow, or its holder is the likelier cause.

| Simulated, where no notary withdraws | Without | With |
|---|---|---|
| One notary of three computes at a ten-thousandth of the others' speed: seconds for the second half of 60 seals | 525 | under 180, which the test asserts |
| `miniature` with one of three at a tenth of its line, mean of four seeds | 353 | 335 |
| The same with its cores at a fiftieth, mean of three | 239 | 239 |

We did not make a slow processor a reason to withdraw: such a notary still serves and stores, which is most of what it does on 1 Gbit/s. None of this ran on real processes.

## Left to do
- A slow processor still delays the tasks that its notary runs, and the parts that it takes in. Nobody tells the operator.
- A fault in a phase without writes shows only when the first tables are saved.
- Notaries whose store is a bucket do not write to each other.
