# Ending a shuffle sooner

- **Problem.** `homes` took twice its floor, and `pilot` 1.7 times. In both, the uplinks were full for most of the job, and then emptied slowly for a quarter of it.
- **Decision.** Move outputs off the uplinks that fall behind, early, by running their tasks again elsewhere. Give slow lines their reducers first, and fast lines the last ones.
- **Result.** Simulated, calm `homes` went from 2.11 times its floor to 1.98. `pilot` and 400 homes gained nothing. **400 homes take 3.5, where they took 2.5 before other recent changes.** Its only real runs are [two of a terabyte](runs/terabytes.md#800-workers).
- **Status.** Both rules were removed by the commit "Stop moving outputs between uplinks, and dealing reducers by a horizon". With kept connections, smaller reducers and pieces that pass through notaries, they gained 0.01 in `homes` (six seeds), 0.05 in 400 homes (five), 0.02 in `pilot`, and 0.08 with failing lines.

**Every figure here is simulated,** as a multiple of the floor, with churn that is all silent. To repeat a run: `cargo run --release -p assay-sim --example profile -- homes 21 --leg calm`.

## The roofline, and where the rest went
The floor counts only the shuffle and the result. The uplinks must also carry the tables, the packets' headers and the dials, and a worker leaves a tenth of its line to its owner.

| Seconds, by arithmetic and from the timeline of seed 21, before these changes | `homes`, calm | 400 homes, calm | `pilot`, liars and churn |
|---|---|---|---|
| Floor | 61 | 90 | 187 |
| All that crosses the uplinks, at full use | 92 | 153 | 265, of which 27 are lost work |
| Upload, and the first mappers | 6 | 14 | 12 |
| **Roofline** | **98 (1.6)** | **167 (1.85)** | **277 (1.48)** |
| Waiting for the last holders | 16 | 31 | 43, with the next row |
| Tables and shards on a few lines | 10 | 26 | |
| Measured | 124 | 225 | 343 |

In `pilot` the remaining 23 s are spread over the middle of the job, where the uplinks are 88% full and not 92%.
In `homes` no reducer can end before the shuffle does, since a forwarded output is of use only when whole. So the two tails come one after the other.

## What each change gave
Means of three or four seeds from 21 on. Seeds differ by 0.1, so small differences mean little. Other parts of the grid changed between the two halves of the table.

| | `homes`, calm | `pilot`, liars and churn |
|---|---|---|
| Before | 2.03 | 1.67 |
| Moves alone | **2.16** | 1.63 |
| Slow lines' reducers first, alone | 1.99 | 1.70 |
| Both | 1.98 | 1.68 |
| Both, and fewer reducers for a worker that lags | 1.91 | 1.62 |
| *With work during the upload, and half as many moves:* the new holder is chosen by the usual placement | 1.98, 131 moves | |
| The new holder is the one that made the move worth it | 1.96, 66 moves | |

**Moves alone made `homes` slower.** The shuffle did end ten seconds sooner. But holders serve reducers in order, so with even uplinks the last reducers got all their bytes in the last seconds.
Those had been dealt last, to the slowest lines, whose downlinks then needed 20 s more. Our first guess was that tables were starving the last pieces, and serving notaries in turn did not mend it.

Four smaller causes, each found in a timeline:
- **A notary's scarce link passed for slow uplinks.** Records fell to a fortieth of the truth, so a silent holder's shard was waited for for 20 s. Such reads no longer lower a record. `miniature` went from 1.54 to 1.41.
- **A lone reader's own pace was blamed on its holders.** A redone reducer reads from everybody, and has not yet asked most of them. Holders now also get the time that such a reader needs for all else that it lacks.
  `miniature` makes 48 outputs again in place of 95, in the same time, with a first version that went by all readers. The present one is shorter, and has not been measured. Real runs had shown this first, with 1,000 needless copies at a time on a terabyte. They have not been repeated.
- **A silent holder of a last table** was waited for as long as a worker would need to make it again, although a notary would. That was not measured by itself.
- **A last reducer that stalls** gets its rival after twice its time, and not three times, if that rival is a notary's. The other changes had taken two attacks on `ten-minutes` past their bound,
  which follows the calm time: 818 s against 805, and 827 against 803. The first now takes 742 s.

## On fresh seeds
Seeds 31 to 33, which played no part in any choice. They were run before the last changes to lone readers, to stalled reducers, and to mappers during an upload.

| | `homes` calm | With liars and churn | Half symmetric | No UDP | `pilot` | `miniature` |
|---|---|---|---|---|---|---|
| Median (worst) | 1.99 (2.07) | 2.25 (2.28) | 2.14 (2.24) | 2.16 (2.18) | 1.67 (1.69) | 1.42 (1.42) |
| The ETA's worst error over the time left: median (worst) | 24% (46%) | 66% (74%) | 36% (42%) | 39% (49%) | 14% (17%) | 35% (35%) |
| ETAs within a quarter of it | 89% | 64% | 44% | 58% | 92% | 91% |

No UDP is slower than the 1.99 of [an earlier entry](shares.md), and we have not found which change did that. The terabyte and the full size were not run again.

The final code against the commit before it, on seeds 41 to 43:

| | `homes` calm | 400 homes | `pilot`, whose churn was kills before and is silent after |
|---|---|---|---|
| Before | 2.27, 2.02, 2.11 | 3.55, 3.47, 2.87 | 1.50, 1.65, 1.63 |
| After | 2.09, 1.98, 1.97 | 3.64, 3.55, 2.98 | 1.52, 1.66, 1.51; and on three more, 1.53, 1.56, 1.68 |

**400 homes had already become much slower.** In the one timeline that we read, nearly all reducers start in the first seconds, dials fill the uplinks for 30 s, and all moves are spent while rates look low for that reason.
The job then ends with 70 s on a few lines. We suspect the start of work during the upload, and have not shown it.

## What did not help
- **Deleting four older rules:** the allowance for dials in a quota, the wider window of reducers while the input is slow, the longer search for a reducer's worker, and the separate rate of a fresh holder.
  Together they cost `pilot` 0.05. With the window back, two tests that had passed failed, on idle workers and on stallers. They were not tried one at a time, and all four stay.
- **Smaller shares for workers that nobody can reach,** so that reducers could end early: 2.01 and 2.04 against 1.89, and no better with liars.
- **Following rates more quickly:** more moves, and 2.21 against 2.16.
- **Counting a silence from its first missed heartbeat.** Naps of five seconds then cost outputs.
- **Moving outputs that are nearly sent.** On equal lines that made 18 copies in the last minute, and gained nothing.

Some details were settled with the tests in view: the margin of a move, its least size, and passing over a worker that is still mapping. No bar was changed for them.

## The price
A move sends one mapper's input again. In `homes` the servers send about 0.05 times the input more. A stage moves at most a tenth of its outputs.

## What is left
The tables and shards of `homes` still go up after the shuffle, in 30 s where 15 would do, and the PCs that nobody can reach take no part in that. Forwarding single pieces would mend both.
With churn, a job ends in one or two rounds of repairs. At 8,000 mappers the leader's memory has still not been measured.
