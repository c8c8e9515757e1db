# Two jobs on one uplink

- **Problem.** Beside a large job, a job of 100 mappers on honest workers regenerated up to 37 outputs. And a holder could withhold from one job
  unnoticed, as long as it served another.
- **Decision.** A holder's debt and rate are measured for each job. The time of a copy, and of a job's remaining transfers, allows for the turns that other jobs take.
- **Result.** Simulated: second jobs of 201 tasks regenerate 0 to 11 outputs, where it was 0 to 37. A small job whose holders withhold from it alone took 187 s, and now ends within the 80 s that it was allowed.
- **Status.** Current. It amends the rule of [slowness.md](slowness.md), which is unchanged for a job that runs alone.

## The cause
A holder serves jobs in turns, by bytes ([fetching.md](fetching.md)). The scheduler reckoned as if it had one queue: all that it owed, over all that it delivered.
So a small job's piece seemed to wait behind the large job's megabytes, and was cheap to make again. The same sum hid a withholder, whose rate for the
large job stood in for the small one's, which was zero.

## The rule
Each job now keeps a meter for each holder (`Debt`). The rate of the whole uplink is still measured, and is used for placing work.

The other side of the comparison has to take turns too. While a job sends its last `u` bytes, another that has `v` unsent gets to send `min(u, v)`, as in processor sharing.
The sum of those is all that is sent meanwhile (`Turns`). Over `u`, it says how much slower a copy would be. Over all jobs' bytes, it says how much of the fleet's backlog
this job has to sit through. Both are exactly 1 for a job alone, and a tiny job hardly moves a large one's.
Bytes that lie with a stalled holder [take no turns](bugs/stuck-jobs-lengthen-each-others-wait.md).

## Figures
All **simulated**, with no attackers: the job of `Profile::ten_minutes` (892 tasks, 100 workers), and a second that starts later. Each cell has seeds 1 and 2.
The second job has 100 mappers and 201 tasks, except in the last rows, where it equals the first. `cargo test -p assay-sim --test two_jobs` runs four of these cases on seed 1.

| Second job's bases | Starts at | It regenerated, before | Now | Its seconds, before | Now | The first regenerated, before | Now |
|---|---|---|---|---|---|---|---|
| 10 M | 10 s | 23, 14 | 8, 11 | 102, 76 | 102, 74 | 35, 42 | 37, 31 |
| 10 M | 60 s | 3, 0 | 3, 0 | 27, 17 | 21, 17 | 37, 29 | 44, 29 |
| 10 M | 300 s | 2, 2 | 0, 0 | 21, 21 | 21, 21 | 34, 30 | 38, 29 |
| 100 M | 10 s | 8, 27 | 3, 7 | 213, 219 | 271, 188 | 41, 21 | 39, 30 |
| 100 M | 60 s | 14, 0 | 2, 0 | 133, 106 | 144, 106 | 36, 24 | 32, 24 |
| 100 M | 300 s | 29, 21 | 3, 2 | 128, 129 | 138, 121 | 41, 31 | 58, 41 |
| 500 M | 10 s | 37, 30 | 10, 4 | 644, 646 | 694, 647 | 48, 41 | 52, 32 |
| 500 M | 60 s | 30, 16 | 7, 4 | 556, 502 | 578, 565 | 32, 28 | 52, 49 |
| 500 M | 300 s | 9, 10 | 8, 8 | 401, 383 | 374, 398 | 72, 58 | 32, 23 |
| 2 G | 10 s | 45, 36 | 37, 22 | 950, 901 | 1013, 981 | 57, 36 | 30, 18 |
| 2 G | 60 s | 11, 17 | 13, 9 | 838, 855 | 853, 840 | 74, 59 | 33, 28 |
| 2 G | 300 s | 18, 13 | 16, 17 | 627, 641 | 625, 623 | 43, 34 | 32, 24 |

## What we tried
- **A meter for each job, and nothing else** (seed 1). It ends the withholding and most copies, but two small jobs took 49 and 246 s where they had taken 27 and 133. They still
  waited out the large job's backlog before they relieved a slow line. And the large job regenerated up to 91, because a copy was priced as if it had an uplink to itself.
- **Counting every sending job as a whole turn** (seed 1). About as good here, but a job of a few bytes would double the price of a large job's copies.
- **Not stretching a stage's remaining time by the turns.** Equal jobs were about as fast, but the first job regenerated up to 98.

## What is left
- Fewer copies are not free. In the worst case above the second job takes a quarter longer, and equal jobs take up to 9% longer. Others are faster.
- The first job still regenerates up to 6.5% of its tasks, against about 4% beside a job of negligible size.
- A job of 17 tasks that starts at 10 s still regenerates 4 of its 8 mappers. We did not find out why.
- Whether links are full is still judged for each stage, against its own best rate.
