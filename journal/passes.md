# Passes: a shuffle that is larger than the volunteers' disks

- **Problem.** An independent review gave a fleet disks that held half of a job's intermediates. The job took 7.6 times as long, and the notaries ran its tasks. With disks that just held them it took 3.5 times.
- **Decision.** Run a range of reducers at a time. Mappers commit to all their pieces, keep only that range, and are run again for the next. So the ledger and the proofs know nothing of passes. **Only the disks decide their width.**
- **Status.** Current.

## What it gains
Simulated, as times the calm job, median of seeds 21 to 23: `cargo run --release -p assay-sim --example days -- disks --first-seed 21 --seeds 3`. The first column is the review's, on real processes, so it is not strictly comparable.

| The disks hold | Before | Passes sized by disks and lines | By disks alone |
|---|---|---|---|
| All of the shuffle | 3.5 | 1.13 | 1.13 |
| Half | 7.6 | 1.23 | 1.23 |
| A fifth | | 1.85 | 1.76 |

The price is the operator's link: with a fifth, the notaries send ten times the bytes.

## The design that lost
Commit 3cc4e1ec also weighed the lines. Once the disks behind the fast lines are full, a wider pass only waits for the slow ones, so it chose the width that its model said would end soonest. We never measured that part by itself.

[On real machines](runs/twenty-terabytes.md) it cut a terabyte whose shuffle fitted twice over. The uplinks' records come from readers' reports, and readers with one busy core had taken them from over 20 MB/s to about 1.2, unevenly.
To the model, any better balance then outweighed a pass.

| Try | What happened |
|---|---|
| Ignore the lines if most records are under a quarter of their timings | In 16 simulated fleets with slow readers, 9 were still cut, from 16. The real job was cut again, when all but one of its 3,730 mappers had run, into passes of 960, 480, 240 and 240 reducers. That rule stays for mappers' quotas. |
| Heed the lines only until a quarter of the mappers have run | Not run on real machines. It would not have helped the later passes. |
| **Delete the model** | No loss in the table above. |

Without the model, one liar's claim of a huge disk made every pass too wide, and each was halved. Leaving out workers on probation cured that, but cut shuffles whose honest holders were on probation. So a disk now counts for at most twice the median.

## Stalls that an independent check found
A volunteer who never answered a sampled audit kept its pass open for good. And attempts that waited for a lost reducer could fill every slot, so that the mappers which would make it again never started. Both are mended, and the seeds' faults now strike jobs in passes too.

## The stall at 20 TB
Reducers start early, and must leave room for the mappers that are still to come. That room was an average: with 60 mappers left for 175 workers, each disk kept a third of what one mapper needs. So none fitted anywhere, and the reducers waited for them.
Our tests had mappers that were small beside a disk. With larger ones the simulator showed it at once: 12 of 40 jobs met full disks, and the worst took 910 s. Each disk now keeps room for a whole mapper, and for lost ones too. None of the 40 meets a full disk, and that job takes 106 s.

Commit b3ba42d0 also ended the waiting reducers on a disk that a mapper had found full. That made two of 30 jobs with lost workers circle for over 40 minutes, since a disk that was just cleared never halves its pass. The next commit removed it.
**Still open:** those two jobs, which lose a fifth of their workers when every disk is full, take 530 and 779 s where the others take about 110.
