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

## When all the liars strike as mappers
Smaller tasks doubled the mappers, and so the liars' turns. A lie in 63 pieces often passes its spot check. Seals find it only when the notaries' inbound link is at its fullest, and each
search for the culprit takes a reducer's whole input over that link. With 2% of the workers lying so, that cost 17% of the job's time.

So **once a mapper has been convicted, every later one is audited,** if a worker is idle for each and uplinks are to spare. The auditor reads the input from the mapper, which was dropped
on paper above. It works now because mappers run during the upload, when their uplinks are idle. A liar that starves its auditor only sends it to the notaries.

| `tenth`, **simulated**, seeds 11 to 13 | 3% audited | All, after a conviction |
|---|---|---|
| Time over the floor, with churn and no liar | 1.61, 1.64, 1.66 | The same, since nobody is convicted |
| Liars in all stages | 1.75, 1.73, 1.85 | 1.73, 1.70, 1.72 |
| Liars only as mappers (`--lie-in 0`) | 1.89, 1.94, 1.89 | 1.79, 1.83, 1.71 |
| In those last runs: times that notaries sent the input | 1.07 to 1.09 | 1.21 to 1.22 |
| Bytes that left the homes, over the payload | 1.27 to 1.28 | 1.43 to 1.47 |

Such liars still cost 9%. About a seventh of the audits read from the notaries, whose outbound link is full, so the last mappers start later. The other design has each reducer check each
piece, against a second checksum under a key of its own. It would catch every such lie for no bytes, but notaries would compute that checksum for every k-mer that they take in, and their cores are what limits a real upload. It is not built.

We guessed that those audits were by PCs which cannot connect to the mapper, since they are a seventh of all too. Drawing only the others (commit 5710778a) took `tenth` from 3,933 to 3,917 s in four seeds, and the operator's bytes from 1.28 to 1.25 times the input. It was not kept.

## Keeping auditors off the notaries' link gains nothing
We took those audits for a tenth of the main job's time. An auditor's request waits behind reducers at the mapper, and after a second it asks a notary too. Commit c6efebc1 tried two cures in the simulator alone, and the next one removed them.

| `tenth`, seeds 61 to 63 | Times that notaries sent the input | Over the roofline | The same with `--lie-in 0` |
|---|---|---|---|
| As it is | 1.23, 1.24, 1.23 | 1.33, 1.29, 1.29 | 1.32, 1.25, 1.30 |
| No notary is asked while the mapper can be dialled | 1.14, 1.14, 1.18 | 1.27, 1.28, 1.28 | 1.32, 1.27, 1.36 |
| No notary is ever asked | 1.06, 1.06, 1.05 | 1.29, 1.27, 1.28 | 1.29, 1.33, 1.34 |

The bytes fell and the time did not, presumably because notaries serve audits last. A liar could also have escaped its audit by starving it.

**Smaller mappers looked far better, until we ran the full size.**

| Over the roofline | As planned | Twice the mappers | Four times | Twice the reducers | Twice both |
|---|---|---|---|---|---|
| `tenth`, seeds 61 to 63 | 1.33, 1.29, 1.29 | 1.17, 1.15, 1.16 | 1.16, 1.17, 1.16 | 1.24, 1.26, 1.18 | 1.25, 1.22, 1.21 |
| `tidewater`, seeds 21 and 22 | 1.33, 1.39 | 1.32, 1.38 | | | |

At full size the last mapper ends sooner, but the operator's link still idles for 320 to 430 s between its two busy spells. So the planner is unchanged, and `tenth` is no guide to widths. We have not found out why they differ.
