# 0.5.0 against 0.4.0

- **Question.** What did [this release's decisions](../README.md#the-decisions-of-050) gain together, and what has been checked?
- **Answer.** With liars and churn, `homes` takes 122 s where it took 174, and `miniature` 270 s where it took 530. Several aims are missed, and several last checks are still due.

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
| The same on 25 cores of a contended host, seeds 51 to 53 | 63a87016 | 180, 237, 172 | 141, 151, 128 | 2.14, 2.52, 2.09 |
| `miniature`, on the other seven | 63a87016 | 564, 530, 526 | 267, 270, 272 | 1.47, 1.48, 1.49 |
| `homes --workers 400 --link 5/1 --bases 10G --t 205` | 63a87016 | Stopped at 437; 380; stopped at 431 | 361, 287, 303 | 3.35, 2.72, 2.83 |

Most of `miniature`'s gain is that copies within a site are no longer charged to its link. It has not been run on real processes with a line for each notary.
400 homes keep 70% of the machine busy, and its cores waited 1,200 to 2,700 s for their host in each run, so the simulator's 2.19 is neither confirmed nor refuted. The owners' delay at p95 was worse there: 64 to 225 ms, from 44 to 49.
The swarm of 25,000, with liars, churn and a killed leader, took 104 s in one run of cd5a8f53. `homes` has failing lines only in the simulator: 2.30, 2.41 and 2.56 times the floor.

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
| An independent record of clients' requests: 144 runs of 87 scenarios, with 3,174 faults and 14,491 jobs | c682ce76 | Nothing lost, wrong or stalled. Flipped bits made one coordinator's `FORMAT` read 48, and it stayed down: that is open. No scenario has passes, datasets or `assay restore`. |
| An independent attack on small disks, restores and liars | d0f635b1 | It found [a loss](twenty-terabytes.md#closing-the-upload), which is mended, and [stalls in passes](../passes.md#hostile-workers-in-a-small-fleet), of which one is open. |
| The adapted scripts, and the two that had not run | d0f635b1 | All hold, and a second independent check found the four adaptations as strict. The control of `small-log-deadlocks-jobs` held ten times in ten. We take its one failure for a first result that was deleted too late. |
| `lab torture`, seeds 9602 (`--changes`) and 9604 | c682ce76 | 1,631 faults, and no promise broken. |
| Seed 9603, `--disk 70kB` | c682ce76 | 798 faults. **Five jobs had not ended 180 s after the last,** and one of them ended too late to be fetched. |
| Seed 9601, `--scenarios` | c682ce76 | No verdict: the harness gave up when a refilling notary told it to back up later. It now tries again, which has had no independent check. |
| Seed 9605 | 95eec1fe | 1,142 faults, and no promise broken. A repeat of 9603 was stopped before its verdict. |
| Seed 9601 again | 95eec1fe | 1,231 faults, and nothing lost or wrong. **A coordinator stopped for want of space, on a full disk that it shared with a notary.** We have not found out why. |
| `lab liars --jobs 1000` | 95eec1fe | 1,003 jobs with 2,628 lies, and no promise broken. |
| The torture's nine planted bugs | | Seven were caught at their first run. One run broke down, and its repeat caught the bug. `unsynced-log` passed 120 s, and in 420 s broke another promise than it names. |
| Three planted bugs of room; 34 searches for stalls | 95eec1fe or earlier | All are caught; none found. |
| 10,000 seeds of the search for deadlocks | 95eec1fe; e847ad0c | Seed 9923 stood still: a withheld reducer was left to a notary that had no room for it. With that mended, none does. |

**Still due on the last code:** the independent record, the torture, all the scripts of earlier bugs, the surge, and the main job from a package and from a git URL.
The program grew from 99,000 to 120,000 lines, its constants of time from 272 to 288 by one count, and its circles from 27 to 30. All were meant to shrink. The manual has 29,500 words, from 46,000, but nearly nine tenths of that were moved and not cut.
