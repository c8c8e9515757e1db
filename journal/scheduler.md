# A level-triggered scheduler

- **Problem.** Commitments, audits, convictions, losses and failovers all change what should run, in any order. With a handler for each event, every pair of
  events is a possible race.
- **Decision.** Make the scheduler level-triggered. Events only record facts and mark tasks as dirty, and one function derives what each dirty task needs. A new
  leader simply marks every task.
- **Result.** The simulator found two stalls, in 3,000 and 40,000 seeds, both in the timeouts. The tests caught each of 13 planted bugs.
- **Status.** The structure is current, in [`scheduler/policy/needs`](../crates/core/scheduler/src/policy/needs.rs). The timeouts are replaced
  by [one rule for slowness](slowness.md).

## The problem
Commitments, audits, convictions, losses, hedges and failovers all change what should run, in any order and all at
once. With a handler for each event, each pair of events is a race to get right, and a new leader needs a second
body of code to work out where things stand.

## The choice
Events only record facts and mark tasks dirty. One function, `needs`, says what a task needs given the ledger and the
soft state; attempts that serve no need are ended, and needs with no attempt are queued. A new leader marks every task
dirty. The handler-for-each-event design was not built.

The risk of this design is waking too much. A change to one of 2,000 mappers must not wake 2,000 reducers, so readers
across a shuffle watch five booleans about their producers' stage (`StageSummary`), and wake only when one flips.

## What the simulator found
The first version passed 2,999 of 3,000 random seeds, and the second 39,999 of 40,000. Both failures were stalls, and
both were in how timeouts grew.

1. **Seed 498.** An auditor's timeout was based on its stage's mean time, which included time spent waiting for
   producers, and doubled with the *producers'* failures. A stalling auditor held a job for over four hours. The timeout now
   counts only time after the inputs could be fetched, and an audit's back-off is its own.
2. **Seed 31308.** A late worker was demoted for a fixed time. Three stallers came back in turn, each just as the last
   ran out its doubled timeout. A late worker now stays last in line until it has finished something, and only lateness
   doubles the timeout: a lost machine says nothing of how long a task takes.

Reading the fix showed a third: failures were remembered by identity, so an account with 500 stalling identities got
every retry, and pushed whole stages onto the notaries. They are remembered by account now.

## Does the simulator notice?
Each of these was planted in turn, and the tests of `assay-ledger` and `assay-sim` were run.

| Planted | Failing tests |
|---|---|
| A table counts as proven without its seal | the random seeds, and 6 others |
| A notary's run counts on unproven inputs | the random seeds, and 2 others |
| Finalize before the result is stored | 1 of the ledger's |
| Finalize with an audit or dispute open | 2 of the ledger's |
| Accept a listing of outputs since replaced | 1 of the ledger's |
| A seal's verdict need not name the commitment | 1 of the ledger's |
| Keep signers when their inputs change | the random seeds (an honest worker is convicted), and 1 other |
| Ignore the manifest | the random seeds, and at least 3 others |
| Any agreeing worker vouches, drawn or not | 1 of the ledger's |
| A convicted worker's signature still counts | 3 |
| Taint every reader of a replaced output | the late-conviction story |
| Draw by identity instead of account | the fair-draw story |
| Show an auditor the root | nearly all |

The random seeds miss the rules that the scheduler never tries to break. That is why the ledger has tests of its own,
with commands that no scheduler would send.

## What each policy is worth
The aim was 80 constants, by deleting whatever gains under 5% and bounds no attack. Commit 5710778a can switch each policy off. These are simulated, as the mean of seeds 1 to 3 on `homes` (calm, hostile, and with failing lines), `pilot`, `miniature` and `computing`.
Failing lines vary by about a tenth from any change at all.

| Without | The worst change | |
|---|---|---|
| Rivals on idle cores at a stage's end | +158% | `computing`, with stallers |
| Timing uplinks | +33%, and +19% on calm `homes` | Failing lines |
| Quotas | +12% | `homes` |
| Sparing slow holders while links are full | +12% | Failing lines |
| At most two mappers at once | +7%, and a fifth more of the operator's bytes | Failing lines |
| One task only until a line is timed | +6% | `homes` |
| Slow smoothing of timed lines; reducers' quotas; evidence before a copy; the last reducers on notaries; doubting an untimed line | +5 to +6% each | Failing lines |
| Pacing the notaries' reads | +4% | `miniature` |
| Counting dials in quotas | +2%, and 3% more of the operator's bytes | Failing lines |
| Overtaken reducers; minor holders; blaming readers; overcommitting for locality; avoiding strict NATs; the shortcut for tiny transfers | 3% at most | They are for attacks, pipelines and sizes that these profiles lack. |
| More slots for reducers, and a wider window while the input is slow | **-5%** on `pilot`, -2% on `miniature`, in six more seeds | |

Commit d0f635b1 deleted the last two, and they came back when two tests failed. They are gone now, for 3% on `pilot` and 5% on `computing`, since each failure had a cause of its own:

- A liar added two passes, because the larger outputs of notaries' runs had become the stage's usual size.
- A job waited an hour behind an idle upload's reducers, because one free slot counted though its worker had failed at the task.
- [The ETA](eta.md#one-tail) allowed too much for the last task.

**130 constants remain,** with two that large swarms needed. We had expected several policies to be idle since the shuffle changed, and most still pay.

The same traces showed reducers of 280 s piled five to a core, beside idle cores, since nothing was known of their time when they were placed. Taking a user's stage to be as heavy as the one before took `computing` from 1,714 to 1,466 s.
With stallers it went from 2,372 to 2,175, and to 1,995 once a staller's waiting reducers were moved. Giving all its attempts rivals at once did less, and cost a calm job 18%.

Four more tries at the end of `homes` gained too little to keep, over six seeds: a notary that summarizes without waiting for a worker (0%), less patience with holders of tables (0%) or with all holders (2% faster, and `pilot` 2% slower), and a window of reducers that is wider or narrower by half (`pilot` 2 to 3% slower).
