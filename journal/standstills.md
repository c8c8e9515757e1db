# A job that has stopped moving is made to move

- **Problem.** [20 TB stalled in all three of its runs](runs/twenty-terabytes.md), and independent checks then found eight more ways for work to stick. Each stall had got a patch of its own. [The backstop](backstop.md) should have ended them all,
  but one of its steps takes about 20 days at 20 TB, and it only adds attempts where bytes have to go.
- **Decision.** Watch each job as a whole, by what the ledger and the notaries see. After a *patience* of one to four minutes, take steps, the harmless ones first.
- **Result.** With their causes still in place, the stuck jobs that we could reproduce all ended, on real processes and in the simulator at 20 TB. No simulated pause there was over nine minutes. **20 TB has still never run unaided on real machines.**
- **Status.** Current, in [`standstill`](../crates/core/scheduler/src/standstill.rs). [The threat model](../docs/threat-model.md#a-job-that-stands-still) has the steps. It needs no new format or protocol.

## The options
The difficulty is that slow work looks like stuck work. On home lines, ten honest minutes can pass with nothing for the ledger. The first three rows were weighed on paper.

| Option | Why not |
|---|---|
| Shorten the backstop's allowance | It is per task, so it has to allow for the task's whole queue. And it frees no room. |
| Begin the pass again at half its width, without the accounts that owed work, and double the wait each time | An independent review's sketch. A false alarm would cost a whole pass, and a hostile worker could cause one. The readers that wait for a withholder owe work too. |
| Look for a circle of waits in the leader's state | Two of the three causes at 20 TB were bytes that the leader did not know of. |
| **Have notaries run what the job waits for, and take more only if that shows a fault, or fails** | Chosen. A false alarm costs only the notaries' time. A notary is also the one reader that can be believed about who sends nothing, and holders serve it first. |

A hostile worker can make the job wait for it, and so bring on the first step. That step does its task, or leaves it out. Others' attempts end only if work finds no runner, and only those that lack an input anyway.
A pass is halved only if the notaries finish nothing for a whole step, for want of room.

The backstop stays. A worker that drips one answer a minute keeps a job moving, and only a deadline for each task bounds that.

## Each stall, with its cause left in
Real processes, in a development build on five busy cores, one run each. Limits on a script's time were raised, since the question was whether the job ends at all.

| Script | Before | With the rule alone |
|---|---|---|
| Two firewalled PCs of eight | Still for 400 s | Final 176 s after the fault |
| A task that fits no worker | 549 s | 62 s |
| An audited pipeline spends its caps | Not final after 100 s | 236 s |
| A withholder in passes, 11 runs | Still for up to 480 s, in 5 runs of 10 | One stood for 80 s, and was final after 138. The others did not stall. |
| The cap in a small grid | 93 to over 200 s | 60 s, with no pause long enough for an alarm |
| A PC that is partly cut off; twins that wait for deleted input | Minutes | **They did not stall here,** so these runs show nothing. |

Simulated, with the fleet and the job of the real 20 TB. The input is 3% larger than declared, and workers are lost at its close. `crates/testing/sim/planted/run progress` repeats this at a fifth of the size.
The figures are the seconds from the close to the end, and the longest time in which no task was done for the first time, made again by a worker, or proven.

| Cause that is put back | Workers lost | A fifth, without the rule | A fifth | Full size |
|---|---|---|---|---|
| None | A fifth | 1,874; 67 | The same | 1,961; 52 |
| Waiting reducers keep the mappers' room | A fifth | 27,474; 1,470 | 2,940; 56 | 2,332; 52 |
| An open copy is discarded, and a few disks seem to have room | A fifth | 1,933; 56 | The same | 1,915; 57 |
| A halved pass keeps the old outputs open | Half | 7,634; 841 | 5,478; 492 | 5,134; 300 |
| All three | One | 20,537; 1,392 | 6,431; 521 | Not run |
| All three | Half | 8,321; 591 | 10,173; 370 | Not run |

At full size and without the rule, the first cause had not let the job end after ten hours, and the third let it end in 4,862 s, which is sooner than with it.
The second cause does not stall the simulator by itself. In the last row the rule made the job longer, and we did not find out why. With half of the workers lost and no cause, a fifth takes 3,651 s.

## Work that is only slow
Kernels of an hour, and an upload that pauses for ten minutes at a time, raise no alarm. Nor does one hostile worker of six, in passes, with any of 20 attacks. These are 2 Gbases on 20 simulated workers:

| Mbit/s down and up | Without the rule, s | With it | Alarms |
|---|---|---|---|
| 10 and 0.1 | 6,805 | The same | 0 |
| 1 and 0.25 | 3,091 | The same | 0 |
| 0.25 and 0.25 | 4,326 | 238 | 1 |

The last row is the rule's cost. Where no worker finishes anything within the patience, **the notaries may run most of a job,** a few tasks at a time.

## Wrong guesses
- **That a notary's help is harmless.** It is served first, so it takes a narrow uplink from an honest reader who was nearly done. The first step now waits up to eight times as long while a quorum of readers report bytes. That is [the one place](bugs/readers-put-off-the-first-step.md) where workers' word counts.
- **That a read which gets nothing has a bad holder.** It may be queued behind another notary's read. On slow lines that had 331 mappers made again, against 26. An account is now left out only if it serves no notary at all.
- **That the credible size of an output would do for counting its bytes.** [It was an estimate, and evicted honest PCs.](bugs/standstill-evicts-honest-sender.md)
- **That every new output is movement.** With the third cause, the policies gave notaries one mapper after another for 20 minutes, and no alarm came.
- **That a spot check is movement.** [The first step brought some on, and so ended its own alarm.](bugs/spot-checks-hide-standstill.md)
- **That noting the step is enough to outlast a leader.** With terms of 15 s, none saw a notary starve for long enough, and the job stood for ten hours. A helper that has outlived a leader now gets only seconds.

## Special cases that stay
We switched off the first four, one at a time, for the stories about disks and for 400 seeds of faults in passes. Every job ended.

| Without | What followed |
|---|---|
| The rule for a worker whose slots are all late | No seed changed, so we deleted it. [A withholder needed it](bugs/withheld-seals-stop-job-in-passes.md), and it is back for rivals. |
| `may_fit_later` | A shuffle that fits was cut into passes. |
| Giving a rival that finds no room to a notary | One seed waited for an alarm or the backstop. |
| Waiting for the room of a job's own older attempts | The same, and two silent workers cost more than their test allows. |
| Ending reducers for their mappers at once | The second row of the table for 20 TB: half as long again. |

## The searches
The simulator now has PCs that keep their sessions and move no pieces, and outputs that keep their room while they are open. [The search for stalls](stall-search.md) has four more scenarios: passes, firewalled PCs, a shuffle that passes through notaries,
and a second stage that feeds a shuffle. 53 searches of 150 trials broke no promise, and nor did 2,000 seeds of `deadlocks --harsher`.
After the mends for a withholder and for firewalls, the same held of 185 searches and 2,000 seeds.

## Older tests that changed
In three, the notaries' help now came before what the test waited for.

| Test | Change |
|---|---|
| `a_holder_that_starves_an_auditor_gets_no_new_draw` | Its job is a fiftieth as large. The old job has a test of its own, which checks the draw after every step. |
| `the_backstop_serves_a_job_that_is_not_admitted` | The old grid must still serve the job in time. That it was the backstop is checked on notaries with no room. |
| `reducers_that_wait_for_a_mapper_keep_no_other_job_from_a_slot` | It demanded that no attempt was added. Now the other jobs must end within a minute, with the reducers still in their slots. |

The planted bugs' script was not run again, so the rule may hide one of them from its test.

## What is left
A job that only crawls raises no alarm. With five PCs of eight firewalled, a simulated job in passes took 610 s, and 840 s after other changes to the scheduler. Its new test first allowed ten minutes, and now allows that one case 15.
An independent check found [a stall with every PC firewalled](bugs/every-pc-is-firewalled.md), which is mended.
It also saw false alarms with 14 jobs on two lines of 0.1 Mbit/s, and with a side input that was slow to download. A kernel that declares an hour of fuel has a patience of three hours.
Which accounts are left out, and how often the patience has doubled, is lost with the leader.
