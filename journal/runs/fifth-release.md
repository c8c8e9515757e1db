# 0.5.0 against 0.4.0

- **Question.** What did [this release's decisions](../README.md#the-decisions-of-050) gain together, and what has been checked?
- **Answer.** With liars and churn, `homes` takes 116 s where it took 171, and `miniature` 267 s where it took 530. Several aims are missed, and several last checks are still due.

## `homes`
Commits 17413444 and d8a54c98, in turn on a quiet machine of 32 cores: `assay lab bench homes --legs calm,hostile --t 110 --seed S`. Every root was right. Two small changes to the room for mappers came later.

| Seed | Calm, s: old; new | With liars and churn, s | That over the floor | New, over the roofline: calm; hostile | Wire over payload | Servers' and client's CPU, s |
|---|---|---|---|---|---|---|
| 41 | 133; 129 | 171; 115 | 2.37; 1.81 | 1.47; 1.31 | 1.29; 1.24 | 306; 330 |
| 42 | 144; 119 | 171; 127 | 2.32; 1.96 | 1.29; 1.42 | 1.31; 1.27 | 314; 338 |
| 43 | 130; 113 | 159; 116 | 2.26; 1.88 | 1.33; 1.37 | 1.33; 1.28 | 308; 309 |

**Part of the gain is the emulator's:** every old run said that the machine was the limit, and no new one did. The old floors are also 10 s longer, so compare the seconds. The calm legs were 1.83 to 1.87 times their floor, and are now 1.77 to 2.03.
The trusted side's CPU rose a little, and so did the delay that a full uplink adds, from about 34 to 41 ms at p95.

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

**Not done on this code:** an independent record of clients' requests under faults, `lab torture` with 3,000 faults and its planted bugs, 1,000 jobs with a lie, the swarm of 25,000, `cost`, and the real 400 homes.
The program grew from 99,000 to 120,000 lines, the scheduler still has 129 constants, and the manual has 46,000 words. All three were meant to shrink.
