# The losses of 0.8.0, and the first user's link

- **Question.** What was still lost or wrong in 0.8.0, and how long does the first user wait, on 1 Gbit/s with an ocean's reads?
- **Answer.** Simulated at a tenth of its size, the job took 29 hours, and takes 12.6. The aim is 7, which needs fewer bytes: the roofline is 11.1. Four independent checks of the changes found 20 faults, and [some are open](../../tests/known-bugs/README.md#open-bugs).

The start is commit 7d0ad52f, which is 0.8.0 with [the yardsticks](../yardsticks.md).

## Simulated
`assay lab bench tidewater-1g --tenth`, with liars and churn. The later figures are of commit 5e43a26b.

| Seed | The start, h | Now, h | Over the roofline | The upload, h | Input sent, times | Notaries' share of the work |
|---|---|---|---|---|---|---|
| 1 | 28.6 | 12.8 | 1.15 | 16.1 to 6.1 | 1.54 to 1.77 | 5.5 to 0.6% |
| 2 | 29.0 | 12.6 | 1.14 | 16.1 to 6.1 | 1.65 to 1.66 | 5.5 to 0.5% |
| 3 | 28.9 | 12.5 | 1.13 | 16.2 to 6.1 | 1.50 to 1.63 | 5.3 to 0.5% |

[A full link](../full-link.md) alone gives 18.6 hours on seed 1, and [work that begins in time](../work-in-time.md) the rest. Reads of high coverage take 9.9 hours, and a soil's 17.2, on that seed.

**No run of the full size has ended, and none of a tenth of `tidewater-100`.** We stopped them after 10 to 30 minutes of a core. The second spends its time searching the whole fleet for a worker, at every step, for a task that seems to fit none. A real leader would too.

## Real processes
The start and commit 64cd2d9f in turn, on a quiet machine of 32 cores, with seeds 201 to 203. Every root was right. The machine's host was busy during the last run of the new build.

| `assay lab bench commons …` | The start, s | Now, s |
|---|---|---|
| `--legs hostile --bases 1500M` | 215, 217, 217 | 191, 177, 202 |
| `--legs calm --bases 1500M` | 171, 211, 173 | 156, 158, 162 |
| `--upload-only --notaries 10 --site-link 200 --client-cores 2 -- --mappers 1` | 113, 111, 108 | 46, 46, 49 |

The calm gain is within the start's range. The upload went from 37% of the link to 90%. The input still leaves 1.8 to 2.2 times in the hostile leg, and 1.2 to 1.3 times in the calm one, as before.

`homes --legs hostile --t 110` is about as it was: 116, 128 and 120 s at the start, and 115, 129 and 125 s on 5e43a26b, with seeds 301 to 303. The host was busy during the last run. The share of outputs made again was 7.0, 7.4 and 6.9%, and is 6.3, 8.5 and 8.1%.

**At full size, `commons` loses mappers' outputs nearly as fast as its link can replace them:** 2.4 a second, against 2.7 to 4. So small changes move it a lot.

| Hostile, 4 Gbases, seed 11, one run each | Cores | Outcome |
|---|---|---|
| The start | 5, over 90% busy | Stopped at 1,186 s, when no reducer had finished |
| 64cd2d9f | 10, 83% busy | 715 s, with the right root. The input left 3.5 times |
| 5e43a26b | 16, 60% busy | **794 s,** with the right root. The input left 3.8 times, and notaries made 3.3% of the runs |

The first run was short of cores, so it is a weak baseline.

**A guess that did not hold.** Late in the second run about 120 attempts at mappers were under way, where the window should be 32. That is the window of a fleet whose uplinks are all measured at their least, so we had it go by the notaries' timings.
The third run has that change, and showed the same 120. So the change gained nothing that we can see, and the cause is still unknown. It may be attempts that have run late, which the window does not count.

The simulator is too hopeful here. Its twin of the hostile leg takes 436 s, which is 45% too little. With [a guess at flow control](../simulated-yardsticks.md#why-real-notaries-send-input-twice) it takes 905 s.
We tried that entry's two changes to the fetch plan on top of the window. They gained nothing in the simulator, and were left out.

## The independent checks

| Of | Finds | Left open |
|---|---|---|
| The first fixes to backups, restores and the scheduler | 7. Three were losses that the fix had brought: it had deleted guards that also covered open uploads and older clients. | An output that fits nowhere is tried again and again. |
| The first fixes to input | 7. Four gave a wrong root, or could: two of those were new. | A renamed and repacked copy, beside input that has no fingerprint. |
| Shared links, slow notaries, and the second fixes | 4, with no loss or wrong answer. [Two slow notaries withdrew in step](../bugs/two-laggards-withdraw-in-step.md). | Unequal shares of a link, and two small refusals. |
| The promises under faults, with a record of 284 jobs and 22 faults | 2, with nothing lost or wrong. **The record failed:** three last fetches were told that the grid was unavailable. Other grids had starved its cores, and it was not run again. | Refusals that take over 10 s. |

Real Illumina reads (SRR059298), as gzip, as tar.gz and through `zcat`, gave the reference's root and KMC's counts, with six to eight lies in each job.

Our own tests found one more: [a result that was erased too soon](../bugs/unmigrated-coordinator-hides-standing.md).

**The torture passes:** `--seed 9601 --scenarios --seconds 400 --outage 60` had 806 jobs, 613 faults and no violation, on commit 5e43a26b. Its longest repair took 27 s. We did not run that seed for 1,500 s again, or trace the other late repair of that run.

**Its three late refusals** of 13 to 15 s are explained as far as they can be without their record. With no majority, 24 tries were refused in 7.0 to 7.1 s. A client that gets 4 ms of each second takes 11 to 14 s, and that run had a load of up to 600.

## Missed, or not done
- Restoring plain copies of a working grid can still lose a job. Its input is now kept, but the ledger has dropped the order of its parts.
- A slow notary is noticed only by the time that it takes over copies. The slowest 1% of saves and seals was not measured, nor was an upload at 1 or 10 Gbit/s.
- An `--input-size` that is a hundred times too high [costs up to 1.7 times](../tasks-fit-disks.md), where the aim is 1.3.
- The simulator is ten times as quick for a tenth of the job, but [only because its leader reviews less often](../simulator-speed.md).
- No grid of three hosts was upgraded from a release before 0.8.0, and the new readers of archives have met only the fuzzer's seeds.
- Most new tests were not run without their fixes. The bugs' own scripts were, and failed.
