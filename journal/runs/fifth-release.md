# 0.5.0 against 0.4.0

- **Question.** What did [this release's decisions](../../CHANGELOG.md#050) gain together, and what has been checked?
- **Answer.** With liars and churn, `homes` takes 114 s where it took 168, and `miniature` 267 s where it took 522. Several aims are missed. [The last checks](#on-the-last-code) found nothing lost or wrong.

## `homes`
Commits 17413444 and d8a54c98, in turn on a quiet machine of 32 cores: `assay lab bench homes --legs calm,hostile --t 110 --seed S`. Every root was right. Two small changes to the room for mappers came later.

| Seed | Calm, s: old; new | With liars and churn, s | That over the floor | New, over the roofline: calm; hostile | Wire over payload | Servers' and client's CPU, s |
|---|---|---|---|---|---|---|
| 41 | 133; 129 | 171; 115 | 2.37; 1.81 | 1.47; 1.31 | 1.29; 1.24 | 306; 330 |
| 42 | 144; 119 | 171; 127 | 2.32; 1.96 | 1.29; 1.42 | 1.31; 1.27 | 314; 338 |
| 43 | 130; 113 | 159; 116 | 2.26; 1.88 | 1.33; 1.37 | 1.33; 1.28 | 308; 309 |

**Part of the gain is the emulator's:** every old run said that the machine was the limit, and no new one did. The old floors are also 10 s longer, so compare the seconds. The calm legs were 1.83 to 1.87 times their floor, and are now 1.77 to 2.03.
The trusted side's CPU rose a little, and so did the delay that a full uplink adds, from about 34 to 41 ms at p95.

## Later runs, in turn with 17413444
All have liars and churn, and every finished job had the right root.

| Three seeds each | New commit | Old, s | New, s | New, over the floor |
|---|---|---|---|---|
| `homes`, seeds 71 to 73 | cd5a8f53 | 178, 174, 171 | 125, 122, 120 | 1.85, 1.87, 1.85 |
| `homes`, seeds 81 to 83 | f15a1996 | 168, 170, 152 | 114, 122, 104 | 1.85, 2.00, 1.83 |
| The same on 25 cores of a contended host, seeds 51 to 53 | 63a87016 | 180, 237, 172 | 141, 151, 128 | 2.14, 2.52, 2.09 |
| `miniature`, on the other seven | 63a87016 | 564, 530, 526 | 267, 270, 272 | 1.47, 1.48, 1.49 |
| `homes --workers 400 --link 5/1 --bases 10G --t 205` | 63a87016 | Stopped at 437; 380; stopped at 431 | 361, 287, 303 | 3.35, 2.72, 2.83 |

Most of `miniature`'s gain is that copies within a site are no longer charged to its link. It has not been run on real processes with a line for each notary.
400 homes keep 70% of the machine busy, and its cores waited 1,200 to 2,700 s for their host in each run, so the simulator's 2.19 is neither confirmed nor refuted. The owners' delay at p95 was worse there: 64 to 225 ms, from 44 to 49.
The swarm of 25,000, with liars, churn and a killed leader, took 104 s in one run of cd5a8f53. `homes` has failing lines only in the simulator: 2.30, 2.41 and 2.56 times the floor.

The last code, f6742858, ran `miniature` and `local` side by side, on 16 cores each. **`homes` was not run on it,** nor the swarm of 100,000, although [the scheduler changed](../swarm.md#auditors-spread-the-shuffle) after their last runs.

| Seeds 91 to 93 | Old | New |
|---|---|---|
| `miniature`, s | 519, 522, 548 | 267, 266, 269 |
| `local`, which has no faults: s | 2.8, 3.7, 3.3 | 3.0, 3.0, 3.2 |
| Its CPU over KMC's | 0.70, 0.86, 0.76 | 0.77, 0.73, 0.78 |
| Its trusted share | 1.04, 0.93, 0.96 | 0.91, 0.96, 1.00 |

So `local` has gained nothing. The swarm of 25,000 took 140 s on that code, beside the full tests, with the right root and a failover of 4.7 s.

**Why calm `homes` misses 1.7.** Its bytes alone need 1.37 times the floor. In the simulator, 16 of the 26 s above that are uplinks that fall idle one by one at the end. [Other windows and quotas](../scheduler.md#what-each-policy-is-worth) gained nothing.

## Other runs
These were not run in turn with the old code. `miniature` ran its three seeds side by side, on eight cores each.

| | Seeds | |
|---|---|---|
| `miniature --legs hostile --t 230`: s; over the roofline | 41 to 43 | 251, 268, 267; 1.18, 1.27, 1.26 |
| `local`, on seven cores: the grid's CPU over KMC's; the trusted share | 1 | 0.68; 0.96 |
| Simulated `homes`; 400 homes, over the floor | 21 to 23 | 1.98, 1.88, 1.95; 2.34, 2.19, 2.11 |
| Simulated `pilot`, over the floor | 21 to 23 | 1.58, 1.54, 1.57 |
| Simulated 20 TB, s | 21 to 23 | 4,152, 4,367, 3,975 |
| The same on two sites, s; its roofline | 21 | 6,840; 5,424 |
| Simulated 80 TB on 100,000 PCs, s; its floor | 21 | 6,748; 2,240 |

## Checks
All ran a few commits before the last changes to passes. On the final code, the 10,000 seeds and 49 more searches again found nothing.

| Check | Result |
|---|---|
| 10,000 seeds of the search for deadlocks; 81 searches for stalls | None found. The ten planted stalls are caught. |
| The 18 scripts of the bugs that were open in 0.4.0 | All hold. But in the control of `small-log-deadlocks-jobs` with one notary, a job fails for want of room, where the script expects both to finalize. |
| The 117 scripts of earlier bugs | 108 held at once, on a very busy machine. One showed [a real fault](../small-reducers.md#what-it-cost), which is mended. One held when run again. Four held once an independent check had adapted them to the new commands, and one only with a larger workload. Two need other builds, and were not run. |
| The full tests, at their first run on the merged work | About 20 failed. Most were behind the code. But the ledger had lost the number of one kind of attempt that older logs could name, and the fuzzer knew nothing of the joint seal. |
| An independent check of the tests that were changed | Two had become weaker, and were strengthened. The test of a shared disk now accepts a refusal by the door or by a notary, so it does not reach the notary's reserve in every run. |

### Later checks

| Check | Commit | Result |
|---|---|---|
| An independent record of clients' requests: 144 runs of 87 scenarios, with 3,174 faults and 14,491 jobs | c682ce76 | Nothing lost, wrong or stalled. Flipped bits made one coordinator's `FORMAT` read 48, and it stayed down, which is mended. No scenario has passes, datasets or `assay restore`. |
| An independent attack on small disks, restores and liars | d0f635b1 | It found [a loss](twenty-terabytes.md#closing-the-upload), which is mended, and [stalls in passes](../passes.md#hostile-workers-in-a-small-fleet), which are mended. |
| The adapted scripts, and the two that had not run | d0f635b1 | All hold, and a second independent check found the four adaptations as strict. The control of `small-log-deadlocks-jobs` held ten times in ten. We take its one failure for a first result that was deleted too late. |
| `lab torture`, seeds 9602 (`--changes`) and 9604 | c682ce76 | 1,631 faults, and no promise broken. |
| Seed 9603, `--disk 70kB` | c682ce76 | 798 faults. **Five jobs had not ended 180 s after the last,** and one of them ended too late to be fetched. |
| Seed 9601, `--scenarios` | c682ce76 | No verdict: the harness gave up when a refilling notary told it to back up later. It now tries again, which has had no independent check. |
| Seed 9605 | 95eec1fe | 1,142 faults, and no promise broken. A repeat of 9603 was stopped before its verdict. |
| Seed 9601 again | 95eec1fe | 1,231 faults, and nothing lost or wrong. **A coordinator stopped for want of space, on a full disk that it shared with a notary.** Only a poll had released its ballast. Now the failed write does. |
| `lab liars --jobs 1000` | 95eec1fe | 1,003 jobs with 2,628 lies, and no promise broken. |
| The torture's nine planted bugs | | Seven were caught at their first run. One run broke down, and its repeat caught the bug. `unsynced-log` passed 120 s, and in 420 s broke another promise than it names. |
| Three planted bugs of room; 34 searches for stalls | 95eec1fe or earlier | All are caught; none found. |
| 10,000 seeds of the search for deadlocks | 95eec1fe; e847ad0c | Seed 9923 stood still: a withheld reducer was left to a notary that had no room for it. With that mended, none does. |
| Seed 9603, `--disk 70kB`, again | 6f1d4c9f | 981 faults, and no promise broken. Its slowest jobs still needed 122 s of the 180: tasks that fit no disk are tried on workers before a notary runs them. We never isolated the first run's cause. |
| 10,000 seeds for deadlocks; six minutes of the search for stalls | 1f6f468b | None found. |
| An independent attack on surges, full disks, stamps and passes | 1f6f468b | Nothing lost or wrong. It found [three ways to keep workers out](../large-fleets.md#what-an-independent-check-found), [a pause of 63 s](../passes.md#a-worker-that-never-answers), and a full notary that could not rewrite its stamp. It accepted the torture's retry. |

Two tests failed now and then by chance. The bytes of an idle connection became the mean of sixteen, and the trials of withheld tables audited every task. An independent check found both weaker, and they were tightened.
The first still lets seven connections of sixteen come near twice the bound. A third test's rare failure was [a real fault](../swarm.md#auditors-spread-the-shuffle).

### On the last code

The program is that of commit f6742858. These ran side by side, on 32 cores with a load of up to 280. Each verdict is the first.

| Check | Result |
|---|---|
| An independent record of clients' requests: 92 scenarios, with passes, datasets and restores; 1,591 faults and 12,252 jobs | Nothing lost, wrong or moved backward, and 88 were clean. **One [stood for 30.3 s](../bugs/confirmation-waits-on-dropped-connections.md), which is open.** The checker traced three to its harness: one allows 150 s for a documented wait of ten minutes, and two were clean once it had mended them. Those mends have had no second independent check. |
| The 135 scripts of earlier bugs, five of them adapted as above | All hold. |
| `lab torture`: seeds 9601 (`--scenarios`), 9702 (`--changes`), 9703 (`--disk 70kB`) and 9704 | 3,615 faults and 5,765 jobs, and no promise broken. |
| `lab liars --jobs 1000 --seed 9701` | 1,004 jobs with 2,645 lies, and no promise broken. |
| 10,000 seeds for deadlocks; five minutes of the search for stalls | None found. |
| The simulator's 13 planted bugs | Twelve are caught. **`bursts` passes the test that it names,** and 44 variants of that attack take the same time with it. Seven other tests fail with it. |
| The torture's nine | Eight are caught. **`unsynced-log` is missed,** although all coordinators were killed four times. `anybody-cancels` needed a second run, since the first broke down with no verdict when one packet passed a cut. |
| Real grids of 9f5d25ad and 17413444, upgraded in mid-job by an independent check | Old results fetch and verify, and running and new jobs equal the reference. The old programs refuse the migrated folders, though a notary of 0.4.0 first makes an empty `CATCHING-UP` there. `install.sh` was not part of it. |
| `./run` in a fresh clone; a gzip k-mer job on a grid of the wheel's program, and on one from `cargo install --git` | All give the reference's result. |
| Passes under changes of leader, four seeds, on 0c4538fd | The pause of 63 s is now 24.7, and we do not know its cause. The other seeds pause for under 10 s. |
| Newcomers to a nearly full grid | Two waits of up to ten minutes were found and mended. [One of about a minute](../bugs/places-kept-for-nobody.md) is open. The surge has not been timed since. |

The record does not check users' seals, the stated risk, the fairness of draws, Sybils, floods, or that only tainted work is redone. Those rest on our own tests.

The program grew from 99,000 to 120,000 lines, and has 272 constants of time where 180 were the aim. Its circles are down from 27 to 9. The manual has 29,500 words, from 46,000, but nearly nine tenths of that were moved and not cut.
