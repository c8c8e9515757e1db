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
Those two jobs, which lose a fifth of their workers when every disk is full, still took 530 and 779 s. Each worker in turn was expected to have room "once its other work is done", though that work was a reducer which waited for this very mapper.
Without that hope, the worst of 25 sizes of disk takes 200 s.

## The stall came back twice
[Two more runs of 20 TB](runs/twenty-terabytes.md#20-tb-again) stalled with 1% of the mappers left. These mends have since run [at 4 TB](runs/twenty-terabytes.md#4-tb-on-disks-as-tight).

| Cause | Mend | Simulated |
|---|---|---|
| The room that reducers had left was used up before the last mappers came. We take it that the upload brought more than were expected. | When almost no disk has room for a queued mapper, workers end their youngest waiting reducers. Each keeps its oldest, so a pass that is really too wide is still halved. | The last mappers take 32 s. Lending them only the room for the reducers' outputs (b7bfbeff) left up to 394 s. |
| Seven disks were fuller than the leader knew, so the first form of that rule never acted. Probably they had an auditor's spare copy, which the leader had discarded while a reducer there had it open. | No copy is spare while it may be read in place. And a few disks with room no longer hold the rule back. | With two such disks: under 120 s, from up to 251. |
| A reducer reads its own worker's pieces where they lie, which keeps each whole output on the disk. After a pass was halved, 16 of a worker's 22 GB were outputs that had been discarded. | All fetching reducers start again with a new pass, and let go of what they had borrowed. They keep what they had fetched. | The simulator does not model this. |

## Hostile workers in a small fleet
An independent check ran ten real workers with disks of 15 to 20 MB, and took half of the honest ones away. One withholder then stopped the job for as long as it watched. The backstop's allowance there is over an hour.
In the simulator a withholder ends up as one worker of five, and the job takes 115 to 205 s without it. Each row adds to the one above.

| | Worst of 10 to 26 sizes of disk, s |
|---|---|
| Before | 4,571 |
| Copy a slow output although first tries are queued, since those wait for its room | One job did not end |
| The quorum of readers is a sixteenth of the pass, and not of all reducers | 1,751 |
| End a late reducer, so that its rival has room | 3,118, among more sizes |
| Count queued repairs among the readers that a holder has not served | 932 |
| **In place of ending it, give the rival to a notary** | **599** |

One seed of the faults in passes then showed three older ways to wait in vain for room: on a worker whose slots were all late, on the withholder itself, and behind a sampled audit. And a liar's inflated size was charged to the honest worker who restored its output. All four are mended, and 4,000 seeds end.

## A worker that never answers
It always has the emptiest disk, so it was given tasks again and again. Simulated, that made a job three to four times as long. On real processes it all but stopped the job, and we blamed the disks.
A trace showed another cause. A rival is expected to wait behind the queue, at the pace of the attempts that are running. When the staller had the only two, and the rest of the stage waited for its quota, that came to 80 s for a task of one.

These are the simulator's mean seconds over twelve sizes of disk, with half of the honest workers lost. With no liar the job takes 161 to 163. The rows say which rules were on.

| Rules | A staller | A withholder |
|---|---|---|
| None | 604 | 580 |
| **A.** A queue excuses an attempt only while the stage finishes something. | 585 | 558 |
| A and **B:** a worker that is known for delays then gets no margin. | 485 | 532 |
| A and **C:** each pass has its own budget for rivals. | 528 | 502 |
| **D** alone: a task's input leaves out the result files of the stage before. The last task had seemed to need all of the result, so it went to the emptiest disk, and was given minutes. | 399 | 581 |
| A to D | 260 | 484 |
| A to D, and **E:** passes do without a worker that ran late and has finished nothing since. | 215 | 442 |
| A to E, and **F:** a shuffle that takes over nine tenths of the room is cut. One that just fitted had left room for one reducer in the whole fleet. | **212** | **282** |

Leaving out everybody on probation, in place of E, gave 508 and 426 beside A to C. In a small fleet most honest workers are on it too.

On ten real workers, with 400 Mbases, one run each in a development build on a busy machine:

| Liars; other faults | Before, s | After, s |
|---|---|---|
| A silent worker; five others are paused | A seventh was done after 600 | 55 |
| A silent and a slow one; the same | Over 300 | 235 |
| Three others; four workers are killed, and so is each leader | Over 300 | 82 |
| Three more; three workers are replaced every 10 s | Over 300 | 191 |

The second row first stayed over 300. With most accounts blamed, the leader took it for an outage and forgave the silent one too. So one that has finished nothing now gets one task at a time, even when forgiven.
In the last row a lone reducer waits for a withholder, and nobody believes one reader. We left that: believing every repair would let one liar have a sixteenth of a large job's mappers run again.

An independent check then saw a job stand for 63 s while leaders changed, with its first reducer on a silent worker. Rule A had needed one finished task, and now does not. That seed now pauses for 25 s.
One holder among three that serves nothing still makes a job of 15 s take over 200.
