# One rule for slowness

- **Problem.** The scheduler used fixed rates and timeouts to decide that a worker was too slow. Once uplinks stayed full for two minutes, honest workers
  fell below those rates, and their outputs were made again and again. Meanwhile two hostile workers, by staying just above them, could stretch a job
  of a quarter of a second to 53 minutes.
- **Decision.** Have no fixed rate. Redo work when waiting for it is expected to take twice as long as a fresh attempt, going only by what *other* workers report.
  Give each worker its next task when it has sent the output of its last.
- **Result.** A job on 40 honest workers now regenerates 13 outputs where it did 566, and a terabyte 166 where it did 6,109. The `pilot` benchmark takes about half
  the time, but misses its aims of 1.4 and 1.65 times the floor. At full size, simulated, 2 to 6% of the outputs are still made twice.
- **Status.** Current, in [`policy/redo`](../crates/core/scheduler/src/policy/redo.rs). It replaces the timeouts of [scheduler.md](scheduler.md) and the
  extra replicas of [tail.md](replaced/tail.md). [fetching.md](fetching.md) has the readers' and holders' side. This rule was later fooled twice more, so [a backstop](backstop.md) now bounds every wait.

## Background
A task's output stays on the worker that made it, which is its **holder**. The tasks that need it are its **readers**, and fetch it from the holder. In the k-mer job,
every *reducer* reads one *piece* from every *mapper* (the *shuffle*), and writes a *table*. Graph tasks turn tables into *shards*. Notaries read each table and shard to check it.

So a job can wait for two things: an **attempt** that has not answered, or a holder that has not sent. The cure for both is to run the task on another worker.
Beside a late attempt, that second run is a **rival**. For a slow holder it makes a **copy**, and the output counts as *regenerated*.

A job's **floor** is the time that its input, its shuffle and its result need on the grid's links, with no checks and no overhead. A run is **calm** if it has all checks,
but no liars and no churn. [measuring.md](../contributing/measuring.md) defines the benchmarks: `pilot` has 60 uneven home lines, `saturated` has 40 equal ones, and `miniature` has a narrow link at the notaries.

## How we knew
Forty honest workers with equal lines regenerated 627 outputs in a job of 356 tasks. In the old design, a reader reported any transfer that stayed under
20 kB/s for two minutes. But an honest uplink of 20 Mbit/s gives each reader less than that once it has 125 readers. Every report caused a copy, and every
copy slowed the links further. On a terabyte there were 6,109. Our own benchmark lasted only 40 s, so the timer had never fired in it.

The same constant protected attackers: a holder that sent at 21 kB/s was waited for without end. Both failures have one cause. **A fixed rate cannot tell a busy PC
from a hostile one.** Over time the scheduler had gathered 26 special cases, each of which stopped one way of exploiting that.

## The rule
> Work is redone when waiting for it is expected to take twice as long as a fresh attempt.

LATE (Zaharia et al., OSDI 2008) and Mantri (Ananthanarayanan et al., OSDI 2010) use this rule in trusted clusters. Both believe a task's own report of its progress, which we cannot.
So the two times are estimated without asking the worker in question:

| Waiting for | Is expected to take | A fresh attempt is expected to take |
|---|---|---|
| A **holder** | The bytes that its readers still lack, over the rate at which they have been getting them. Only the time beyond the end of the job's other transfers counts. | The quickest run in the stage, plus sending what is still wanted over a typical uplink |
| An **attempt** | As long again as it is already overdue. Nobody else can see its progress, so we use the break-even rule of the ski-rental problem. | The median run in the stage, with its download |

For example, let a stage's tasks take 100 s. An attempt that has been silent for 300 s is 200 s overdue, and so is expected to need 200 s more. That is twice a fresh attempt, so it gets a rival.
It is not cancelled: the first to finish wins.

An attempt must not be blamed for waiting on others. So its clock starts only when its inputs exist, and is paused while the job's bytes are flowing, since it may then be queued at a busy holder.
A reducer's clock is no longer paused once reducers that started after it have finished, since holders serve the oldest reader first. Nothing that the attempt itself says affects its clock.

**Redoing work cannot feed itself.** (Bronson et al., HotOS 2021, call a system in which it does a metastable failure.) There are three brakes:

1. A copy is made only if some worker's uplink is idle.
2. No copy is made while a stage's bytes flow at three quarters of their best rate or more. The links are then full, and another holder would help nobody.
3. Each stage has a *budget* of a sixteenth of its tasks. Once that many have been redone, running a task again is counted at twice its real cost. After two budgets it is counted at three times, and so on.

We chose that rising cost over a hard limit. Attackers could use up a limit on all copies, and then stall for ever. They could fill a limit on copies under way with stalled ones, which was a known attack on the old scheduler.

## Measuring a holder without asking it
Each reader reports one bit for each source that it still lacks. The scheduler adds these up for each output, and the speed at which the sum falls is the holder's rate. Readers can lie too, so:

- Demand from less than a sixteenth of an output's readers is not believed. This *quorum* keeps 2% of them from framing an honest holder.
- A notary is always believed. So is the rival of a late attempt, if it lacks only a few sources. That catches a holder that starves one reader only.
- A worker that has reported a piece as received cannot report it as missing again, so it cannot credit a friend twice with one piece.

This costs **one bit for each piece** in the leader's memory, which is 0.5 MB at full size. Until then, nothing there grew with the number of pieces. We designed three schemes that sample a fixed number of sources
instead, and built none. Each needed a second list for the end of a job, when one missing source matters, and a guess for outputs that nobody samples.

## Assigning work by bandwidth that is not yet known
A worker should get a share of the shuffle in proportion to its uplink. But a new grid has measured no uplink, and a volunteer's `--upload` is only a cap. So both sides of a shuffle are paced by what arrives, as TCP is by acknowledgements.
A worker starts with two mappers, and gets another when most running reducers have fetched the older one. Reducers start through a sliding window, of one for every three holders, and each goes to the worker that
would deliver its output soonest. Early tables are then sealed while the shuffle goes on, and graph tasks keep up.

The planner now makes up to six mappers and six reducers for each worker, where it made three. With three, a line of less than a third of the median speed cannot be given a small enough share.

## What we tried, in order
Each row changes the one above. All are **simulated**, on `pilot`, calm, and the time is given as a multiple of the floor. The first rows used the older model of the reads, whose floor is a quarter longer, so compare only neighbours.

| Step | Time | Regenerated | What it taught |
|---|---|---|---|
| The rule as first written, three tasks a worker | 2.56 | 6 | A fresh mapper was expected to take the stage's median, which included a queue at the notaries that had long gone. |
| Expect a copy to take the stage's quickest run | 2.20 | 20 | Slow lines had still been given nearly an even share. |
| 600 mappers, 360 reducers | 1.36 to 1.53 | 71 to 94 | Reducers went to slow lines once the fast ones' four slots were full. |
| Twelve slots for reducers; copies only for an idle worker | 1.29 to 1.43 | 88 to 98 | "Idle" was judged by believed demand, and with a small window almost none is believed. |
| Judge idleness by all demand; let pieces that do not exist yet count a little towards the reducers' window | 1.22 to 1.43 | 59 to 70 | Copies came in a burst as the last mappers were assigned, while uplinks were 92% full. |
| Count only a holder's delay beyond twice the time that the whole fleet still needs | 1.31 to 1.51 | 23 to 39 | With 1.33 times, twice as many copies and no gain. |
| *No change to the scheduler: the model gets the reads' true sizes* | 1.44 to 1.50 | 10 to 24 | The floor leaves out the tables, which add a fifth to its bytes. |
| A spent budget raises the cost of making a copy, but not of sending it | 1.39 to 1.47 | 8 to 34 | A real run had waited 45 s for one holder. With failing lines this took the median from 1.9 to 1.7. |

Tried, and dropped:
- **No copy for a delay under 2% of the job's age.** A third fewer copies, for 2% more time on equal lines. It is one more rule, and buys little.
- **Copy only from a holder that is slower than the fast third** (LATE's slow-node threshold). A fast line that halves then never gets a copy: 2.1 to 2.5 with failing lines, against 1.8 to 2.2.
- **A window of one reducer a holder:** 1.48 to 1.57. More reducers are then placed before any uplink is known.

## Wrong guesses
- **That a measurement need only be roughly right.** When a notary finished reading an output it became a holder, and the last bytes went uncredited. Shards are small, so that was
  all of their bytes. Their holders seemed slow, and a simulated terabyte made 1,339 copies. With the credit it made 79.
- **That a shared output could teach us its holders' rates.** Its bytes are attributed by those very rates, so an honest worker's record could sink to 114 bytes a second.
  Now only outputs with one holder lower a record.
- **That unmeasured workers could count at the assumed rate.** At full size they are nine in ten, so the typical rate never moved, and slow holders never got a copy.
- **That doubling the whole wait was safe** while no task of a stage had finished. Until one has, the scheduler guesses the tasks' time, and doubles the guess with each rival. Doubling the time for the download too turned waits of minutes into days, so now only the time for computing doubles.
- **That a median cannot be a liar's.** The first sample can. One padded mapper made every later wait a thousand times too long, in 4 of 12,000 seeds of colluders.
- **That a slow holder stays slow.** One good window cleared its record, so a short burst each minute held a copy off for ever. Now a second of good service cancels only one second of slowness.

## An independent attack
It was made on the simulator, with two hostile accounts in a hundred, after our own twenty mixes of attackers had all stayed within the bound. Seven attacks worked.
They are kept as [tests](../crates/testing/sim/tests/attacks/two_accounts.rs). The bound is 1.5 times the calm time, plus 30 s. All figures are **simulated**, and the calm job takes about 530 s unless it says otherwise.

| Attack | What it cost | What we had got wrong | Now |
|---|---|---|---|
| Send a notary each table but for its last bytes, again and again | Never finished | A notary is believed when it lacks again what it had, so the same bytes were credited in each round. | No byte is credited twice. |
| 100 keys for each account | Not finished after 8,270 s | Work went to whoever had room, so two accounts were two thirds of every quorum and median. | An account starts with twice the median number of workers, and earns more. |
| Send every reducer 98% of its piece | Up to 4,312 s | The quorum counted bytes. | It counts readers. |
| Finish first, and claim to have taken no time | The attackers got 189 of 196 reducers | The first sample was the median, so every honest mapper ran late. | A stage's time is a guess until several accounts have given it. |
| Answer with junk just before running late | 39 s for a job of 1 s | The ledger refused the answer as stale, the scheduler forgave that, and the attacker got the task again with a fresh clock. | It costs probation, unless the inputs had changed. |
| Serve a large job, and withhold from a small one | Up to 406 s for a job of 5 s | A holder had one rate for all jobs. | [Each job measures its holders](two-jobs.md). |
| Stall, where tasks are long and bound by CPU | 5,856 s for a job of 1,429 s | A rival's computing was counted as waste, even on cores that had nothing else to do. | The last sixteenth of a stage gets rivals early, like MapReduce's backup tasks: 2,954 s. [The next section](#stallers-in-a-job-that-is-bound-by-cpu) has the rest. |

After these fixes one seed of `saturated` made 16 copies in its last half minute, against its test's limit of 14. So the budget became a sixteenth of a stage, where it had been a tenth:
4 to 11 copies on six seeds, in the same time. With a twenty-fifth, failing lines took over twice the floor. That number is therefore tuned on the tests' own seeds, and the room on either side is small.

## Stallers in a job that is bound by CPU
**Two stallers in a hundred now stay just within the bound if each core runs two tasks of a stage. If it runs only one, they still nearly double the job's time.**

We had written the 2,954 s off as unavoidable, which was a wrong guess. A timeline showed that the stalled reducers waited 1,000 s after the honest ones had finished. Their clocks were *reset* whenever the job's bytes
flowed, and each wave of finished reducers sent its tables for a few seconds. Now the clock is only *paused* for those seconds. **Simulated,** on seeds 11 to 13, which no test uses:

    cargo run --release -p assay-sim --example profile -- computing 11 --quiet --attack stall [--cores 2]

| Seconds | Clock reset | Clock paused | Bound |
|---|---|---|---|
| Two tasks for each core, calm | 1,440; 1,422; 1,425 | **1,492; 1,495; 1,501** | |
| with two stallers | 2,943; 2,948; 2,952 | 2,128; 2,153; 2,137 | 2,163 at the least |
| One task for each core (`--cores 2`), calm | not run | 757; 743; 758 | |
| with two stallers | not run | **1,396; 1,391; 1,405** | 1,167 at the most |

The calm job became 5% slower, probably because honest attempts get needless rivals sooner too. So that this earns nothing, the bound in the second row comes from the old calm times. On the same seeds, `pilot` (calm and hostile), `miniature`, `ten-minutes` and a tenth of
the full-size job took exactly as long as before, since their bytes flow without gaps. `pilot` with failing lines, and `ten-minutes` with stallers, moved by under 3%, in both directions.

The last row is a miss that no timing rule can mend. A stall shows only when the honest tasks have finished, and the rival then needs as long again. Only running every task twice from the start would avoid that.

## The order of the notaries' reads
At full size, the worker that made a table also makes its 200 shards. Notaries sealed shards in the order of their tasks, so at the end of a job all their slots were reading from the same four workers,
and their own link was only 13% used. Now holders take turns, by start-time fair queueing. **Simulated,** on a tenth of the full job, seeds 1 to 5:

| | Seconds | Regenerated, of 40,040 |
|---|---|---|
| In the order of the tasks | 7,269; 7,346; 7,407; 7,393; 7,118 | 3,778; 1,445; 1,609; 906; 3,388 |
| Holders in turn | 6,855; 6,905; 6,632; 7,395; 6,677 | 1,930; 1,011; 2,426; 644; 2,487 |

**That gain had a price which the simulator did not show.** In [the swarm](swarm.md), a benchmark of 25,000 real workers, the 396,000 shards are a few hundred bytes each, and with holders interleaved, seals fell to 1,260 a second, probably because each needed a new connection.
The full swarm ran out of its 712 s. A turn is now a whole second of a holder's uplink, so tiny shards keep the order of their tasks. With 5,000 real workers and 79,200 shards, in one run each, the job took 30 s where it had taken 76. The full swarm then [finished in about its old time](swarm.md#with-the-present-scheduler).
The table above is from before that change.

We had taken the many copies for the cause of the slow ending. They were an effect of it: a holder that was asked for 200 shards at once owed more than a minute, and so looked slow.

## Fewer mechanisms?
| In the scheduler | Before | Now |
|---|---|---|
| Fixed times and rates that decide who is too slow | 7: the timeout before any task has finished, the least honest rate, the least timeout for a straggler, its longest extension, the number of waits, how long readers' reports counted, how long a holder was blocked | 4: the least time of a fresh attempt, the window of a measurement, its lifetime, probation. Two rates remain, as first guesses at an uplink. |
| Special cases, of the 26 that a review counted | 16 about slowness and extra replicas, and 10 others | The 10 others, and 13 new: the limit on an account's workers; the quorum; believing a rival; credible sizes; an idle worker; full links; first tries first; delay beyond the others'; time while bytes flow, unless overtaken; one allowance for repairs; the doubling guess; a notary as the last rival; a starved notary's replacement |
| Named constants | 50, in 13 files | 71, in `params.rs`. Some had been bare numbers, and assigning by bandwidth and disk is new. |
| Structure | One type with 102 methods, in a cycle of 12 files | State, policies that change nothing, and steps that apply them |

Backup tasks have since added a special case, and with prefetching there are now 79 constants.
So there are hardly fewer rules, and more numbers, and the crate is longer than it was.

## Figures
Real processes, as the median and the worst. Every root was the reference's. **The two sides were not run alternately:** 658607a had two seeds of `pilot` and one of `saturated`, on a busy machine.
9e6a3aa had three seeds on a machine of its own, whose host took CPU away during two of them, so the last column gives the undisturbed one.

| | 658607a | 9e6a3aa | Its undisturbed seed | Aim |
|---|---|---|---|---|
| `pilot`, unchecked, s | 362, 435 | 290 (363) | 265 | |
| calm, s | 475, 596 | 320 (413) | 290 | |
| calm, over the floor | 2.3, 3.2 | **1.60 (1.93)** | **1.47** | 1.4 |
| calm, regenerated | 33%, 24% | **6.4% (9.7%)** | **6.4%** | 5% |
| liars and churn, s | 565, 716 | 359 (471) | 332 | |
| liars and churn, over the floor | 2.7, 3.8 | **1.83 (2.24)** | **1.68** | 1.65 |
| price of trust | 1.56, 1.65 | 1.25 (1.30) | 1.25 | 1.4 |
| a job of 1 MB beside it, s | 35 to 181 | 2.9 (**10.6**) | 2.0 | 10 |
| `miniature`, liars and churn, over the floor | | **1.65 (2.53)** | 1.40 | 1.55 |
| times that its input was sent | | **1.47 (1.66)** | 1.13 | 1.25 |
| `saturated`, s | 750 | 463 (503) | 451 | |
| regenerated | 566 | 13 (17) | 17 | nearly 0 |

- **Disks of twice the need** on `saturated`: no attempt was given up, and no task went to a notary.
- **Failing lines,** one run of aa80d72: 352 s, which is 1.76 times the floor, with 70 regenerated. Before a reducer's clock started on being overtaken, one ran alone for the last 80 s.
- **Our own liars** ([long-jobs.md](long-jobs.md)), before the independent attack. On a job of a second, the worst of ten attacks took 10.5, 17.4 and 10.7 s on three seeds, against a bound of about 31.
  On a job of 660 s, six attacks took 700 to 892 s against a bound of 1,020. On two more seeds, the worst of four took 1.15 and 1.16 times the calm time.
- **`dispatch`,** alternately with 658607a: 24,500 tasks a second (worst 24,400), against 25,100 (21,100).
- **`home`,** alternately with 658607a on 32 cores, three seeds of 68995b7: the sealed leg takes 40.3 s (worst 41.1) against 44.2 (44.4), and the unchecked one 27.3 against 33.3.
  So both are faster, but **the price of trust is worse,** 1.45 (1.50) against 1.33 (1.37). Where cores are short it is slower: on 8 busy cores, in one run each, the sealed leg took 97 s against 64. We have not found why.
- **The swarm** with 750 workers took about the same time, but its shuffle of tiny pieces took 3.9 s where it took 2.1.
- **The simulator** is 5 to 13% faster than real runs of `pilot`, and 2 to 4% on `saturated`. It regenerates too little on calm lines: 17 where real processes did 36 to 61. See [simulated-network.md](simulated-network.md).
- **Full size, simulated,** one seed of 49b9169: 2.55 hours, of which the upload is 0.53. The input is sent 1.49 times, and 66,614 of 400,388 outputs are regenerated.
  With [prefetching](prefetch.md) and the order of reads above, three seeds of 68995b7 take 2.00, 1.71 and 1.64 hours, send the input 1.18 times, and regenerate 20,328, 8,993 and 14,849.

### The latest simulated figures
These are of the scheduler with the paused clock, on seeds 1, 2 and 3. Every run gave the right result.

    cargo run --release -p assay-sim --example profile -- tidewater 1 --quiet

| Profile | Time, with the upload | Over the floor | Aim | Regenerated | Times that the input is sent |
|---|---|---|---|---|---|
| `tidewater`, the full size | **1.88, 1.69, 1.69 hours** | | 1.5 hours | 23,868; 7,949; 14,127 of 400,388 | 1.18, 1.17, 1.18 |
| `pilot`, calm | 263, 275, 256 s | **1.48**, 1.40, **1.45** | 1.4 | 17, 8, 16 of 1,071 | 1.12, 1.08, 1.08 |
| `pilot`, liars and churn | 302, 317, 293 s | **1.70**, 1.61, **1.66** | 1.65 | 83, 77, 66 | 1.40, 1.37, 1.31 |
| `miniature`, liars and churn | 261, 259, 255 s | 1.44, 1.43, 1.41 | 1.55 | 68, 64, 48 | 1.08, 1.08, 1.05 |

The full size differs from the earlier 2.00, 1.71 and 1.64 hours by less than its seeds differ from each other. We did not run it with and without the paused clock.
At that size [the ETA](eta.md) is poor: from a third of the way on, it was off by up to 32%, 32% and 26% of the job's whole time.

With [the rule for silent workers](replaced/silent-workers.md), at 23ef60e, the same seeds give 2.01, 1.69 and 1.63 hours at full size, with 17,366, 12,593 and 27,384 regenerated, and the input sent 1.17 to 1.18 times.
`pilot` is unchanged when calm, and takes 1.74, 1.57 and 1.62 times its floor with liars and churn. `miniature` takes 1.41 to 1.42. A full-size seed took 20 to 30 minutes to simulate, on a busy machine.

## What is left
- **`pilot` cannot get much below 1.35 in this design.** Tables add a fifth to the floor's bytes, and packets a tenth. The rest is the upload, ten seconds before the first pieces flow, and ten at the end.
- **At full size the copies are many,** nearly all of them after the shuffle. A reducer's table and its 200 shards leave through one uplink while nine tenths of the fleet idle, and the rule then spreads shards by making them again.
  That does not feed itself, but placing those tasks elsewhere to begin with would be better.
- **Long tasks that all read one output queue at its holder,** until one of them has finished and shown how long they take. Simulated, a job with 400 such tasks of 2 s took 184 s on 40 cores, and started 356 rivals.
  The k-mer job's graph tasks are quick, so this concerns users' pipelines.
- Records are the leader's soft state, so a failover forgets them.
