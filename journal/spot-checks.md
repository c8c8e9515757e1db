# Spot checks, instead of auditing every mapper twice

- **Problem.** One mapper that spoils every piece makes all 2,000 reducers wrong. Auditing every mapper sent the input over the notaries' link up to three
  times, and still caught such liars too late.
- **Decision.** Before reducers may read a mapper's output, a notary tallies a secret random sample of its pieces.
- **Result.** At full size a check reads 51 MB, where an audit reads 1,190 MB. The most harmful lie that is left passes one time in three, and costs 3% of the
  reducers a second merge. The seals still catch it.
- **Status.** Current. [output-limits.md](output-limits.md) makes the check exact, and closes the wasteful encoding that is left open below. Every mapper is now
  audited only if uplinks have capacity to spare.

## The problem
One mapper that spoils every piece breaks all 2,000 seals. The first design (last in commit 75fdf9e) audited every mapper,
and twice once five had been convicted. At full size that sends the input over the notaries' link three times, and since
producers go first, the audits end after the reducers have. In simulation 31% to 96% of the job was redone for lies, and
with a shuffle wide enough to be fast the price of trust was 2.16.

## Options
1. **Auditors read the input from the mapper.** This was the plan, and it was dropped on paper. The mapper's uplink is
   shared with hundreds of reducers, so its auditor would get a hundredth of it; and a liar would feed its own auditor.
2. **A notary tallies a few of the mapper's pieces.** Chosen. It already knows what each piece must tally to, from the
   upload. 32 pieces of 2,000 are 51 MB, where an audit reads 1,190 MB, and a notary is nobody's friend. Reducers are told of a
   mapper only once it has passed, so the check has the uplink to itself, and nobody fetches a wide lie.

A lie in `k` pieces passes with a chance of `(1 - k/2000)^32`. The harm is greatest at `k` = 63: one in three passes, and
costs 3% of the reducers a piece and a merge each. The simulated liars now all tell that lie. A pass proves nothing, and
the seals are unchanged.

## Then is any audit of a mapper worth having?
We guessed not, and were wrong. An auditor that agrees is a second holder.

| Sealed, with liars and churn | 3% audited | All audited |
|---|---|---|
| `home`, real, seconds, three seeds on a quiet machine | 57.3, 52.1, 53.1 | 49.6, 52.1, 50.7 |
| Its trusted MB | 527 to 544 | 724 to 728 |
| The same after the [false complaints](replaced/shuffle-group.md) were cured, one run each | 48.6 | 45.7 |
| A fifth of full size, **simulated**, median minutes of six | 92 | 89 |
| Its TB from the notaries, scaled up | 3.7 | 6.1 |

Where nobody leaves, a second holder is a second run of every mapper for nothing.
So **every mapper is audited once a hundredth of the job's workers have gone**, and 3% until then. The higher rate for
newcomers now skips both sides of a shuffle: in a first job everybody is new, so it would add a quarter to the traffic.

## What an independent attack did to it
Every reducer waits for a spot check, which made it a new place to stall. Each now has a test.

- **Drip the spot check.** 2 Gbases took 16,855 simulated seconds instead of 83. Seals had a rule for this, and spot checks
  had been left out of it. Our own tests of dripping all fixed the audit rate, which turns spot checks off.
- **Pad one piece to gigabytes, and drip that to its reducer.** A piece over four times the size of those drawn is now always read. That
  alone was not enough, since slack at the end of a frame tallied. It is refused now. What is left is a wasteful but true
  encoding, by arithmetic some 30 times as long: 40 minutes at full size, at the slowest rate that draws no complaint.
- **See the draw, stall, and claim the output again.** The draw now comes from the tally secret and the root. Its test
  fails with fresh dice, with the root alone, and with the secret alone.
