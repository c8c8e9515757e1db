# A deadline that no worker can move

- **Problem.** One worker could stop a job for good, in two ways, without being convicted. Every attack on the grid before that had found some such stall too, and each had been mended by itself.
- **Decision.** Give every wait a deadline that rests on nothing that a worker chooses, in a module of its own. Leave the estimates to make jobs quick. [Search by machine](stall-search.md) for ways to fool them.
- **Result.** With both causes still in place, the backstop alone ended both attacks on real processes, in 197 s and 64 s. It added no attempt to any honest simulated job that we tried. The bound that follows is true but long:
  an hour for a tiny job, and months for 20 TB.
- **Status.** Current, in [`backstop`](../crates/core/scheduler/src/backstop.rs). [The threat model](../docs/threat-model.md#the-bound-that-always-holds) has the bound, and [its proof](#why-the-bound-holds) is below.

## How we knew
An independent check told 760 lies and changed no result. But it stopped jobs in two ways.

1. **A piece that cannot exist.** A worker named a piece with a length of 0 and the hash of other bytes. The notary could never fetch it, yet reported that it lacked 0 bytes. So the holder owed nothing and was never slow. The job was not final after 421 s, when it was cancelled.
2. **Answers in bursts.** A stage's typical time was the median of its last 31 answers, and counted as a guess if those came from few accounts. Each rival doubled the guess. A worker with many tasks sent 31 answers whenever a rival won, and the job was not final after 1,500 s.

The contrast with safety was the lesson. A few hundred lines decide whether a result is right, and they believe no worker. Thousands of lines of estimates decided whether a job ends, and all of them feed on what workers do.

## What a deadline may rest on

| Option | Why not |
|---|---|
| A multiple of the stage's typical time | That is the estimate that was fooled. |
| The time since the job last made progress | A worker with 200 answers in hand can drip one now and then. |
| A multiple of the job's age | Stalls that follow each other multiply, so the bound is exponential in the number of attackers. |
| From when a task is given to a worker | A task can also be kept from being given out: by silent reducers that fill the window, or by stalled reads that fill the notaries' slots. |
| **From when the ledger has the task's inputs, for as long as its whole stage would take on slow PCs** | Chosen. It needs only the job's size, its declared fuel, and the number of accounts, which attackers can only raise. |

These were weighed on paper. Only the last was built.

The slow PC gets through 8 kB of input a second, which for the k-mer job is an uplink of 0.15 Mbit/s. We chose that to stay clear of our slowest honest fleet, whose median uplink has 0.25 Mbit/s. Real lines are a hundred times as fast, so a mapper of
the full-size job has 42 hours. Shortening that once half of a stage is done would gain perhaps a factor of five there. We left it out, because it is an estimate again, and because one long task among short ones is honest.

An allowance changes when workers come and go, or jobs start and end. So each stage has a clock that counts in allowances. Time that passed beside a hundred other jobs keeps the small worth that it had, and a job with no workers does not age at all.

## What it does when a deadline passes
A second worker is not enough. If a mapper's output is withheld, every worker that is given a reducer waits for it too, and only a notary can be believed about which of 2,000 inputs is missing. Hence the third step, in which the inputs that the notary lacks are rescued in turn.
The first attack shows that even a notary's report passes through numbers that a worker chose. So if a notary names nothing and still does not finish, all of the task's inputs are rescued.

## Why the bound holds
1. While a job is unfinished, it waits for some task whose inputs are in the ledger. That task's deadline is running, whether or not it has been given to anybody.
2. Only a conviction restarts a deadline, since nothing else takes an output out of the ledger. (After one, a user's seal may still refuse a reducer's answer for the old inputs, once for each reducer.)
   Heartbeats, reports, reconnections and other tasks' answers do not touch it.
3. A wait ends within four of its stage's allowances, and three of each earlier stage's: one until it is overdue, one for the random worker, one until the notary names what it lacks, and one for the notary's run. Each input that
   it lacks takes the last three of those again. That ends at the job's input, which notaries hold, and no worker can withhold what a notary has made.
4. Each task has two waits, and the tasks of a stage wait side by side.

A leader notes in the ledger the rescues and the waits that are next in turn, and its successor goes on with them.

## Results
Real processes on loopback, a development build, three busy cores, one run each. Every root was the reference's.

| Attack | The backstop alone | With the cause mended too |
|---|---|---|
| A mapper's pieces cannot exist; 3 workers, no audits | 197 s, 3 attempts added, the liar convicted | 1.5 s, none added, the liar convicted |
| Answers in bursts; 48 workers, one of which holds 256 tasks | 64 s, 14 added | 8.1 s, none added |

The times include starting the grid. The first run had no spot checks, so no notary was reading the mapper, and it took three allowances: as long as all three steps of a reducer's rescue. In the simulator, `crates/testing/sim/planted/run backstop` puts each cause back and repeats this.

A worker that claims 64 cores and has a line without a limit, among 49 with uneven lines around 5/0.5 Mbit/s, cost a job of 500 Mbases this much. These are real processes on a busy machine, one run each, and every root was right.
The bound that we aim at is 271 s.

    assay lab bench attacks --jobs long --bases 500M --seed 8123 --attacks silent@shuffle+boast,hoard@graph+boast,withhold@count+boast

| Nobody hostile | It takes reducers in silence | It holds back graph answers | It withholds its mappers' outputs |
|---|---|---|---|
| 161 s | 229 s | 209 s | 213 s |

The backstop added nothing to a real job of 250 Mbases on 24 full uplinks of 0.25 Mbit/s. Simulated honest jobs got no attempt from the backstop: 40 full uplinks of 1 Mbit/s, 100 uneven ones of 0.25 Mbit/s, `pilot` with and without failing lines, `miniature`, `homes`, and tasks of an hour on 1, 3 and 20 workers, sealed or fully audited.

## The causes

| Attack | Mend |
|---|---|
| A piece that cannot exist | The ledger treats its table as malformed, and a notary refuses to store it. |
| Answers in bursts | A median has one sample for each account. The guess is doubled only by races that are still open. One account spends no more of the budget for speculation than its share of the tasks. |
| A padded output fails a job through its submitter's quota | Only proven outputs are charged, and never their witnesses. An audited output is stored only after its auditors agree. |
| A user's mapper writes its true items in another encoding, and has all reducers begin again by letting that be found | A reducer's output stands until its seal has spoken, though one of its inputs was replaced. If the seal breaks, a worker runs it again and nobody is blamed. |

We first stored an audited output only once it was *proven*, which waits for all its inputs' audits as well. That put the whole result's transfer at the end of the job, for no gain: an honest output of a false input is not charged either.

The last mend at first gave a liar one free false answer for each reducer, once any mapper had been replaced, and the next stage could read it. The ledger cannot tell when an attempt began, but the scheduler can.
It now refuses an answer for other inputs unless one was replaced during that attempt, and an output that nobody has signed is not read until its seal holds. On real processes, such a liar had 4 reducers of 4 redone, and now has none.
What is left cannot be punished by any rule: a reducer that really ran across a replacement may have read a false piece, which is gone by the time its seal breaks. That costs a seal's read and a second run, as a stall does. The k-mer job does not get this rule: its tallies see the encoding, and a table that
is read in vain uses the link that is scarcest.

## Wrong guesses
- **That a stage's own fuel bounds its tasks.** Light graph tasks waited on their cores behind the audits of hour-long reducers, and 13 were rescued in an honest simulated job. An allowance now counts the fuel of every stage.
- **That any overdue read is a worker's doing.** A notary with a full disk had honest outputs made again, to no purpose. A notary's own failure now restarts that task's deadline, unless the output is outsized.
- **That giving rivals to all of a late account's attempts at once would be needed.** With the three changes above, one worker that holds 256 tasks costs a few seconds, so we left that rule out.
- **That the estimates were ready for tasks of an hour.** They were not, though the backstop was. A late audit gets no rival and goes to a notary, and an audit that only waited behind others counted as late. In a simulated job of 80 long,
  fully audited tasks on 20 workers, the notaries ran 17. On a grid of one worker they ran all, after a few seconds each. An audit is now allowed for the work that is ahead of it, which leaves 2 of the 80. And no task goes to a notary for lateness
  while nothing of its stage has finished and its fuel may still last. Light tasks whose audits wait behind long ones still go to the notaries, which costs them little.
