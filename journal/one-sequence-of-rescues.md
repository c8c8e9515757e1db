# One sequence of rescues, and fewer tunables

- **Problem.** The [backstop](backstop.md) and the [rule of progress](standstills.md) each started and ended attempts by themselves, and formed a circle with the scheduler's step. The scheduler had 175 named numbers, and several stood for one idea.
- **Decision.** Both guards only say which rescue is due, from [one list](../crates/core/scheduler/src/rescue.rs), and [one file](../crates/core/scheduler/src/step/rescue.rs) carries it out. Numbers are merged only where they mean the same.
- **Result.** No circle is left between the scheduler's files, of three. It has 143 numbers. **The aim was 120, and is missed.** The simulated jobs below take as long as before.
- **Status.** Current.

## What the guards share

They share the list, the code that acts, and the test of whether an attempt is a rescue's. They already wrote into one note for the next leader, and its bytes have not changed.

**Each still takes its own steps along the list.** The backstop only adds attempts, since an overdue task may be honest work in a job that moves. The rule of progress begins with the notaries, and goes on to take things away.
They also choose a notary differently. The backstop draws one, so that no measurement can fool it. A single path for both would have changed [the bound that always holds](../docs/threat-model.md#the-bound-that-always-holds), and was not built.

## What was merged

| Idea | Numbers before | After |
|---|---|---|
| The share of the workers that may be hostile, and of a stage that is redone, rescued or counted as its last | 5 | `HOSTILE_ONE_IN` |
| The slots of a worker with one core, which is the least of such a share | 3 | `ATTEMPTS_PER_CORE` |
| How far a figure that only workers vouch for is believed | 3 | `CLAIMED_OVER_KNOWN_MAX` |
| How much larger than expected an honest size may be | 3 | `CREDIBLE_SIZE_FACTOR` |
| How much slower than expected is worth redoing | 3 | `SPECULATION_MARGIN` |
| The least time before anything is overdue | 4 | `OVERDUE_MIN` |
| Ten pairs, such as the two units of the note's clocks | 20 | 10 |
| Numbers that follow from others, such as the pages of inventories from the limit on tasks | 6 | Worked out where they are used |
| The limit on a guess's doublings, beside the limit on the guess | 1 | Deleted |

Four values changed. A stage's last reducers are a sixteenth, and were an eighth. The leader remembers 1,024 good senders (512), and lets 6,666 pages wait (6,000). A guess at a tiny task's time can double up to six hours (1.7).

Simulated seconds, from `profile NAME SEED`. An attack has 250 of the 2,500 workers.

| Profile | Before | After |
|---|---|---|
| `tidewater-1g-tenth`, seeds 1 to 3 | 21,975; 22,596; 21,737 | The same |
| Its seed 1, with `--attack withhold` and `stall` | 32,913; 23,392 | The same |
| `tenth 1`, with `--attack withhold` and `trickle-21k` | 4,246; 4,847 | The same |
| `commons`, seeds 1 to 3 | 373; 372; 366 | The same |
| `homes`, seeds 1 to 3 | 117.6; 113.2; 120.2 | 117.3; 113.2; 120.2 |

## What was tried and kept

We guessed that the newer rules had made some older ones needless. Each change below ran alone against the scheduler's own tests and three of the simulator's suites (`policies`, `days` and `standstills`). **No rule could go.**

| Change | What happened |
|---|---|
| Copy outputs although the links are full | Three tests fail: full downlinks cause copies. |
| Copy a slow holder's output without waiting for evidence | Four fail. |
| Count an idle core as free | Two fail. In one the input leaves the notaries too often. |
| Smooth timed and untimed rates alike | Six fail. |
| Fill the notaries' link twice outwards, as inwards, and not four times | Two fail. |
| Fetch tiny pieces as they are made | Its test fails. |
| No notary runs a stage's last reducers | None fails, but `homes` takes 3% longer and `pilot` 2%, over twelve seeds. |
| No separate guess at what seals will read | None fails, but `tidewater-1g-tenth` takes 1 to 5% longer. |
| No head start for a worker during an alarm | None fails, and the profiles hardly change. Kept by argument alone: an alarm ends only when a worker finishes something, which helpers could then always forestall. |
| Leave out at least three accounts, as there are at least three helpers | None fails. Kept at two, since three may be most of a small grid. |
| Limit a share to twice the median, and not three times; crowd a shuffle onto 16 workers, and not 32 | None fails. Kept, since this trial did not measure what they would cost. |

The last five rows also show rules and values that those tests do not guard.

Many of the remaining numbers are equal by chance, as the 64 blames of an account and the 64 candidates for a task are. Merging those would reach 120, and would tie together things that must be free to differ.
