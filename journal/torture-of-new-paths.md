# Studies, grouped parts, copies of input and slow notaries under random faults

- **Problem.** Release 0.9.0 added paths that [the torture](torture.md) and the simulator's random seeds did not take, or took with nobody counting. New paths have lacked old guards in every release so far.
- **Decision.** Add them to every run, draw their random numbers from streams of their own, and count each in the summary.
- **Result.** The short runs found no violation. The long ones found that [a notary which was briefly slow stays out](bugs/slow-notary-stays-out.md), and [two faults of the cuts](bugs/long-cut-seems-to-leak.md).
- **Status.** Current.

## What was missing

| Path | Before | Now |
|---|---|---|
| Grouped parts | Most uploads were grouped, uncounted. Only workers' copies were damaged. | Counted. After one period in five, a notary's copy of a dataset's parts is damaged, the other holder is down for up to 6 s, and the dataset is counted. |
| Packed witnesses | Never. We had guessed that slow lines were enough, but it also takes a bucket so large that it is cut. | A client counts the reads of `lab reads --busiest-bucket`. |
| Workers' copies of the input | Uncounted, and no way to limit the notaries' link | Counted, and `--notary-link` limits it. The input must be large too: at 4 Mbit/s the usual jobs made 4 copies in four periods, and at 3 Mbit/s jobs of 16 Mbases made over 100 in two. Default runs make about 10 in each period. We did not trace why. |
| Slow notaries | Only down, paused, cut off or lossy | One at a time gets 0.25 to 8 Mbit/s by `tc`, for 2 to 15 s, beside all other faults. |
| Studies | None | A client makes, extends, searches, fetches and deletes them. Three in ten of its submissions are killed part-way. |
| The simulator's seeds | Notaries of 1 Gbit/s, so no job kept copies | A further test has notaries of 0.5 Mbit/s, which slow to as little as a 50th. Workers drop, withhold and trickle their copies. 1,683 of 3,000 seeds made copies, and all passed. |

## Choices

- **Counts come from the nodes' logs.** Clients cannot see a copy or a witness, and a node's metrics start again whenever it is killed. So the product has three more debug lines. No rule of the checker reads them.
- **Damage is played by itself.** Input has two copies. Damaging one while the other's disk may be emptied is outside the promises, and would raise false alarms.
- **A seed keeps its old faults.** With seed 9601 and `--scenarios`, each of the first two periods began with the same faults of coordinators, notaries and fleets as before.
  How far a period gets in its sequence depends on timing, as it always did. Repairs take longer while a notary is slow, so that run had 4 of the notaries' older faults where it had had 10.

## Can the checks fail?

Besides doctored records, we tampered with a real run.

| What we did | What the checker said |
|---|---|
| Put other reads in one sample's file | **right-study**. Status, search and fetch each differed from the reference 105 times. |
| Deleted two studies behind the client's back | **never-lost** and **result-kept** |
| Damaged the dataset's second copy too | **heals-itself** and **finishes** |

A study that outlives its deletion is shown only by a doctored record.

## Not covered

Further lanes, `--replace`, publishing and `study:` inputs; deleting a study during a backup; a bucket. A search that fails is tried again, so a proof that was refused only for a while would pass.
