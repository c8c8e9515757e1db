# The ordinary days of a young project

- **Problem.** A killed leader cost a job nothing, but everyday events cost it several times its time. An independent review showed four on real processes:
  queued jobs all ended last, newcomers stood idle, reboots redid work that was still on disk, and one hot bucket made its reducer look late.
- **Decision.** A submitter's jobs [run in turn](../../crates/core/scheduler/src/policy/turns.rs). One [rule for redoing](../../crates/core/scheduler/src/policy/redo.rs) replaces the five places that ordered a second copy.
- **Method.** [`days`](../../crates/testing/sim/src/days.rs) simulates each situation beside a control on the same fleet. Simulated figures are of three seeds, and each row adds to the one above.
  `cargo run --release -p assay-sim --example days` prints them.

## Queued jobs
Ten equal jobs of one submitter. The figure is their mean wait, over that of submitting each when the last has ended.

| Simulated | Calm | With churn |
|---|---|---|
| Jobs share the fleet evenly | 1.66 | 2.10 |
| **Jobs in turn** | **0.93** | **0.98** |

It is under 1 because a later job uses what the first leaves idle in its tail: the last ends after 569 s, and not 643.
A strict order would put a job of a second behind one of an hour. So jobs stand in lanes by size, and the size comes from the ledger, which no worker can move.
The lanes made the limit on a batch's jobs needless, and it is deleted.

## A crowd that comes after the mapping
The fleet grows from 4 to 36. The figure is how many times as fast the rest of the job is.

| Simulated | | At three times the size |
|---|---|---|
| Before | 1.86 | 1.07 |
| An overloaded holder's mappers get a twin on an idle line | 2.79 | |
| **Reducers that have fetched little are placed again** | **4.52** | **4.59** |
| A second round of twins | No gain, so left out | |

We had guessed that the old holders' uplinks were the whole problem. Once twins relieved them, the limit was the same four PCs' downlinks, since they also had all the reducers.

The rule is neutral on simulated `homes` and `pilot`, as it should be where no line is idle. Relieving a holder at 0.6 of the threshold cost `homes` 0.13 of its floor, since the twins took lines that were not really spare.
We also tried deleting the older twins, those for fleets with churn: `miniature` went from 1.41 to 1.51 times its floor, so they stay.

## PCs that reboot
Each PC is killed about once a minute, and comes back with its disk. The figure is the notaries' bytes over those of a calm run.

| Simulated | |
|---|---|
| Before | 3.45 |
| A holder that returns cancels the restoration, and its time away is a debt | 2.53 |
| Its output is waited for as long as making it takes | 1.61 |
| **And for two windows of measurement more** | **1.10** |
| And for a tenth of the transfers that are left | No gain, so left out |

Always waiting was wrong, and seven tests of the policies said so: where leavers are gone for good, the wait is pure loss. So the leader waits only while most of those who left lately have come back.
The table was measured before that condition was added. The debt keeps a withholder from buying a new wait with each return.

## One hot bucket
Half of the reads fall into one bucket. Its reducer was judged by the stage's median, seemed late, and got rivals that fetched the same bytes from the same holders.
A mapper now reports its pieces that are far larger than the mean, and a task is placed and judged by its own size.

| Simulated, over the time of even reads | | At three times the size |
|---|---|---|
| Before | 1.82 | |
| **By its own size** | **1.15** | **0.90** |

## On real processes
The independent review's own scripts, at commit 63a87016, one run each on eight shared cores. Each runs its control beside it, and every root was right.

| | 0.4.0, in the review | Now |
|---|---|---|
| Disks of 12, 5 and 2 MB, which hold all, half and a fifth: over the calm time | 3.5, 7.6, not run | 1.3, 1.4, 1.9 |
| Ten queued jobs, calm; with churn | 1.6; 2.2 | 0.92; 0.95 |
| The crowd | 1.1 | 3.06 |
| Reboots | 3.5 | 1.2 |
| The hot bucket | 2.1 | 1.18 |
