# Searching for the next stall by machine

- **Problem.** Our simulated attackers did only what we had thought of, and each independent check then thought of something else. And four tests that replayed a random seed no longer did what their names said.
- **Decision.** Let a generator put attacks together from parts that mean nothing by themselves, keep those that delay a job most, and hold every job to [the backstop's bound](backstop.md). Tell old stalls as stories, and keep a patch that puts each bug back.
- **Result.** With the backstop off and the mends undone, the search found both known stalls unaided, in 112 s and 32 s of one core. With everything in place it broke no promise in 183 searches, which took about two core-hours over several versions of the scheduler. It found three new ways to fool the estimates, which are mended. Where the attackers are a tenth of the accounts or more, it still fools them often.
- **Status.** Current, in [`sim/search`](../crates/testing/sim/src/search.rs). All figures here are simulated, in a development build on a busy machine.

## What the generator chooses
A [strategy](../crates/testing/sim/src/strategy.rs) has up to three accounts of up to three workers, with any cores, line and kind of NAT, and up to eight rules. A rule changes one thing, for some stages, tasks and accounts, from some point of the job on:

| What is sent | What a rule can do |
|---|---|
| An answer | Make some pieces wrong, malformed, respelled or padded, or name them with any length under a hash of nothing. Put nonsense in any field. Claim a rejection, or give up with any cause. |
| Its timing | Delay it, or hold it until a trigger fires: some time, some attempts ended, or some attempts given. |
| Progress | Report nothing, or any share of any sources. |
| Bytes | Serve notaries or workers at any rate, or read at any rate. |
| The session | Rejoin, fall silent, pause, drain, leave, lose the disk, claim any cores or disk, drop outputs, claim others' outputs, deny attempts. |

The search keeps the eight slowest trials, and changes one or two choices of one of them at random. A quarter of the trials are drawn afresh. It has six honest scenarios, from 5 to 100 workers, and a trial takes about 30 ms.

We guide it by delay and not by coverage. Both known stalls run only through lines that ordinary jobs run through too, and what matters is a number that grows. We did not try coverage.

It cannot find what the simulator does not model: a fault in a runner's own code, a flood, or an attack that needs two jobs or a failover. The first known stall was half a fault of the runner, which the patch has to imitate.

## Does it find what was found by hand?

    crates/testing/sim/planted/run search

| Put back, with the backstop off | Found in | What it found, once rules that made no difference were dropped |
|---|---|---|
| A piece that cannot exist | The fourth search of 1,000 trials | Graph tasks whose pieces have a length of 0 and an unknown hash. |
| The guess that each rival doubles | The second | Answers in bursts of six, and outputs that are sent at 22 bytes a second. With the mend, and still no backstop, that job takes 14 s. |

The second is the same fault as the attack by hand, reached by another road.

**Our first version could not show the second at all.** That attack needs a worker that holds a table, which one worker in a hundred seldom does in a small job, and always does in a large one. A strategy may now say that one account is whoever gets a stage's first task.

## What it found
The backstop ended each of these within a few allowances. But that it had to act shows that the estimates were fooled.

| Strategy | Calm | Attacked | Cause | Now |
|---|---|---|---|---|
| Claim a huge output, have colluding auditors vouch for it, and send all others slowly | 6 s | 700 s | Nothing is copied while a job seems to have hours of transfers left. A second signer made any size credible, and the fleet's backlog used sizes as claimed. | Sizes are believed as far as the input allows: 10 s. |
| Be the only connectable workers, and give up every reducer for an "outage" | 6 s | 705 s | Two accounts are believed about an outage, so they were not put on probation, and others may not take reducers. Without the backstop it would not have ended. | After two accounts have failed at a reducer, any worker may take it. |
| Send everything at 12 bytes a second, and be given the copy too | 10 s | 540 s | What an output owes is shared among its holders by rate. The one that was known to be slow owed next to nothing, so it never looked slow, and all holders must. | Such a holder has no say: 38 s. |
| Take over a sixteenth of the reducers, report that nothing arrives, and stall | 336 s | 2,333 s | Honest holders look slow, and are put on probation, so that the attackers get the rivals too. | [Half mended](bugs/few-accounts-slow-a-job.md). It took 3 accounts of 23, far more than the sixteenth that readers' reports are built to withstand. |

These are the last 121 searches, each of 600 or 1,000 trials, against up to three hostile accounts. We have not looked into most of those that needed the backstop.

| Scenario | Honest accounts | Slowest job | Its bound | Searches whose worst trial needed the backstop |
|---|---|---|---|---|
| Uneven stages | 100 | 82 s | 7,398 s | 1 of 20 |
| Full uplinks | 30 | 1,406 s | 37,101 s | 11 of 20 |
| A user's tasks of a minute | 20 | 3,733 s | 44,646 s | 16 of 16 |
| Fully audited | 12 | 144 s | 14,054 s | 0 of 22 |
| A few friends | 6 | 551 s | 10,226 s | 9 of 22 |
| Nobody can connect | 5 | 607 s | 11,945 s | 21 of 21 |

Mending the first showed why one seed is not enough: the trial that the search had found was cured by half of the mend, and another seed was not.

After [the new placement](shares.md), 162 more searches of 400 trials broke no promise, in about 1.4 core-hours (`--first 5000 --trials 400`). Some of their worst trials needed the backstop.

## Seeds that had stopped testing anything
Four tests each replayed the seed that had once found a bug. What a seed does changes with every change to the scheduler, and an independent check put one of the bugs back and saw its test pass.
Each is now [a story](../crates/testing/sim/tests/policies/found_by_seeds.rs) that builds its situation by hand. `crates/testing/sim/planted/run` puts each bug back and demands that its test fails, and does the same for the stalls above.
The code of two of the four bugs is long gone, so their patches bring back the effect: a wait that each failure doubles, and an output with two holders that is never made again.

The backstop makes such tests blunter, since a job now ends whatever is broken. So a test of the estimates has to demand that the backstop was not needed.
