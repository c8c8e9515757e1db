# Keeping the input in the fleet

- **Problem.** On 1 Gbit/s a job lasts longer than most of its volunteers stay. Each mapper's output that left with a PC was made again from the notaries, over the link that the job waits for.
  The input left 1.4 to 1.8 times in a simulated tenth of `tidewater-1g`, and 3.75 times in the real `commons`.
- **Decision.** Three workers of different accounts hold each mapper's input, its *split*. They copy it from each other, and never from a notary. A lost output is made again on one of them.
- **Result.** With reducers paced too, the input leaves 1.02 to 1.10 times in those simulations. Real processes on a busy machine sent it 1.12 times in a small `commons` with plain parts, and **1.27 and 1.68 times with grouped reads, which misses the aim of 1.15.**
- **Status.** Current. The rules are in [`policy/splits`](../crates/core/scheduler/src/policy/splits.rs).

## The two candidates
Both were built on the real scheduler. The second is the commit "Give each mapper's output a second holder where the notaries' link is scarce". It kept two holders, since a third would not have fitted the disks.

Simulated, with liars and churn, one run each, before [reducers were paced](paced-reducers.md). The tenth of `tidewater-1g` has assumed bytes for grouped reads: `profile tidewater-1g-tenth 1 --assume-bytes 0.11 0.33 0.095 0.057`.

| | Neither | **Copies of the input** | Copies of outputs |
|---|---|---|---|
| A tenth of `tidewater-1g`: seconds | 24,530 | 24,229 | 25,794 |
| times that the input leaves; all that the operator sends | 1.44; 1.48 | 1.13; 1.16 | 1.18; 1.29 |
| volunteers' uploads over the payload; fullest disk, GB | 1.6; 7.2 | 2.4; 5.5 | 4.0; 13.5 |
| The same with half of the fleet replaced each hour: seconds | 34,454 | 25,363 | 25,587 |
| times that the input leaves; all that the operator sends | 3.77; 3.79 | 1.09; 1.15 | 1.41; 1.59 |
| uploads over the payload; fullest disk, GB | 2.6; 8.2 | 5.0; 5.2 | 8.2; 16.9 |
| `commons`, seeds 1 and 2: seconds | 413, 402 | 373, 385 | 384, 391 |
| times that the input leaves | 2.02, 1.95 | 1.14, 1.15 | 1.10, 1.12 |
| outputs made again | 621, 593 | 768, 832 | 301, 275 |

A split is a third of its output, so it is copied sooner, and is less often lost meanwhile. It serves audits too, and stays good when a mapper is convicted. An output's copy is read by every reducer, so some pass through a notary.
Copies of outputs save computing, and need no change to workers. But the fleet's cores are nearly idle.

**With today's churn the gain in time is small,** 1% at a tenth, since the input was sent again while the outbound link was idle. The gain grows with the churn, or with the job's length.

With all of this entry's rules, and paced reducers:

| Simulated, seed 1 | Seconds before | After | Input sent before | After |
|---|---|---|---|---|
| A tenth of `tidewater-1g`, with the assumed bytes | 24,530 | 23,642 | 1.44 | 1.04 |
| The same with plain parts | 45,977 | 44,242 | 1.77 | 1.10 |
| `commons` | 413 | 354 | 2.02 | 1.02 |
| `miniature` | 235 | 234 | 1.16 | 1.01 |
| `homes`, which makes no copies | 124 | 118 | 1.22 | 1.23 |

## The design
| Choice | Why |
|---|---|
| A lost output is made again *on* a holder. | Nothing has to travel before it runs, and it needs no place in [the window of mappers](work-in-time.md). |
| A copy never comes from a notary. | A split that the fleet has lost may never be needed. If it is, its mapper fetches it, and is then a holder. |
| Three holders | When 40% vanish at once, 6% of the splits lose all. With two it would be 16%. |
| Copies are made only where the notaries' link is scarce, and once some worker has left. | `homes` and a fleet of rented servers spend nothing. |
| At most one transfer for four accounts, one for each split, and one for each worker either way. The fewest holders go first. | An outage brings no storm. A transfer is served after all that a job waits for. |
| Copies go to the accounts in turn, and none gets over three times its share. | A holder gets the repairs, so speed must not buy copies. |
| The leader remembers holders that have left, and believes an inventory's other claims only just after it has taken over. | A PC that is back from a night counts again. A worker that claims every split earns nothing. |
| A copy lies with the worker's other fetched inputs, which any write may evict. | No rule of room had to change. Passes fill the disks, so they seldom have copies. |
| An audit asks a notary only once the holders have failed, or have had a slow line's time. | It used to ask after a second in the queue of a producer that was busy sending its output. |
| The order is an assignment of the kind `Prefetch`, with a mapper's capability. | No type changes, so workers of 0.8.0 serve such readers. Only those of protocol 9 are given copies, once format 8 is active. |

A run that has a copy does not count towards its stage's typical time. It would make every mapper that waits for the link seem late.

## What real processes showed
The simulator gave 1.14 for `commons` at the first try. Real processes gave 2.2, for three reasons that it does not model.

1. **Measured rates fell to the floor.** Spot checks crawled over the full inbound link, and that lowered their holders' records to 62 kB/s. The link then no longer seemed scarce, so no copy was made, and the window of mappers doubled.
   Reads that wait for a scarce link now lower no record, and the window goes by timed rates there.
2. **Every worker throttled itself** to 12.5 kB/s, because [its governor took the site's queue for its own](site-queue.md).
3. **Twins.** Where lines were idle and workers left, every mapper was run twice, from the notaries and outside the window. One run had 326 attempts at mappers under way. This is the likely cause of the 120 that [an earlier run](work-in-time.md) left unexplained. Twins are no longer made where the input takes longer to send than a holder's outputs do.

`lab bench commons --legs hostile --bases 600M --workers 50 --site-link 20 --notaries 4`, with plain parts. These are single runs of development builds, on cores that other work kept full.

| Each row adds to the one above | Seconds | Input sent, times |
|---|---|---|
| Copies, which were hardly ever made | 217 | 2.07 |
| Records that a scarce link does not lower, and paced reducers | 190 | 1.73 |
| The governor leaves the site's queue out | 153 | 1.12 |

With grouped reads the same job took 110 s, and sent the input 1.27 times. The excess is 17 MB, as it was with plain parts, but the input is 64 MB and not 156. The figure counts all that notaries send to workers, such as the names of pieces.

With `--bases 1500M`, 125 workers and grouped reads, a build with twins took 219 s and sent the input 2.27 times. One without took 187 s and sent it 1.68 times.
The machine's 32 cores had a load of 150 to 200, and at one time 118 attempts at mappers were under way, so late mappers' rivals are the likely cause. That was not traced.

## Outages and attackers
The simulator's tests of this (`policies/splits.rs`) have 60 workers and 60 mappers, and assert these bounds.

| | Input sent, times |
|---|---|
| The whole fleet is replaced, one PC every 2 s | under 1.05 |
| 40% lose power at once. At most 15 transfers are under way, and under two for each split are made. | under 1.15 |
| 70% leave with their disks, and come back after a minute. That is so short that it passes without copies too. | under 1.35 |
| Then the other 30% leave for good | under 0.1 more |
| A tenth withhold their copies, or delete them, and never leave, while all others are replaced | under 1.3 |
| A new leader takes over, and a holder is lost | nothing more |

## What it costs volunteers
For each TB of FASTQ, in the tenth of `tidewater-1g` with the assumed bytes, whose input is 52 GB a TB.

| | Before | Now |
|---|---|---|
| All volunteers send, GB | 380 | 470 |
| of which input, GB | 33 | 190 |
| They store of the input, GB | 52 | 160 |
| The average one of 25,000 sends, MB | 15 | 19 |

## What failed, and wrong guesses
- **Deciding the number of copies from the measured uplinks.** They measure what readers ask for, which is little while the link is the limit.
- **Cancelling the notary that is behind,** when two send one part. [An experiment](simulated-yardsticks.md#why-real-notaries-send-input-twice) had favoured it. But a notary that only pulses would cancel its rescuer, and it moved two of the simulator's one-seed tests of small grids past their limits.
  It is in the commit "Keep copies of the mappers' input in the fleet", and the last row above has it. The experiment's other change stays: a notary that has sent only its first credit counts as queued.
- We expected to delete the rule that lost outputs wait their turn. It stays, for splits that have lost every holder, and for workers of 0.8.0.

## What is left
- No outage has been run at full size or on real processes, and no grid with workers of 0.8.0 has made copies.
- An auditor behind a symmetric NAT reads from the notaries. Once all mappers are audited, after a conviction, that is 13% of the input, though it is served last.
- The leader learns that a worker has evicted a copy only from its own account of that disk, or from the next inventory.
- Holders that never leave gather copies over a long job, up to their share.
