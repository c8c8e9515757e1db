# One order of jobs, and eviction

## The problem

When disks were short, a job could be starved, stuck, dormant, tiny, set aside or overflowing, with two timers between them. None of that applied to the notaries' scratch space, where two jobs' own outputs
[deadlocked](bugs/small-log-deadlocks-jobs.md). A job that was set aside lost its bytes on every worker, and the backstop skipped it.

## The rules

1. **Jobs have one order** (`policy/admit.rs`): those that can run, by number; then those that wait for room in the store, or that no worker can run; then open uploads.
2. **`admit` gives each job work, or a reason,** afresh at every step. It goes down the order while the expected outputs fit the fleet. No job counts for more than seven eighths, so small ones pass a large one.
3. **A write that lacks room evicts, on that one disk,** spare copies and then later jobs (`policy/eviction.rs`). The disk stays closed to later jobs until the writer's has ended. A notary reports refused writes to its store too.
4. If nothing is left to evict, no other worker has room, and neither an earlier job nor an older attempt will make any, a notary runs the task.
5. A job that the notaries refuse too, with nobody in its way, goes to the back. It waits for the operator, and must not block jobs that fit.

Only a disk's own runner can cause eviction from it, so a lying worker loses nothing that it could not have deleted. What a liar can still do is send real, padded bytes to an honest reader, which costs its account.

## Figures

Simulated: four workers of 400 MB, three seeds, ranges. One job of a gigabase needs half of the disks. Times are until the last job ends.

| Case | Before | Rules 1 to 5 | And (a), (b) | And (c) | And (d), (e) |
|---|---|---|---|---|---|
| One job | 72–77 s | the same | the same | 70–73 | 70–73 |
| Five jobs | 370–378 | the same | the same | 349–350 | 349–350 |
| Five users' pipelines | 641–780 | 786–1,047 | 715–751 | 528–543 | 527–538 |
| Five that began during their uploads | 406–449 | 422–442 | 422–442 | 390–413 | 341–342 |
| Ten jobs of 0.3 Gbases | 230–238 | 230–263 | 233–254 | 242–257 | 226–234 |
| 1.25 times the disks (tasks run by notaries) | 222–235 (25–30) | 197–206 (33–39) | the same | 254 (11) | 254 (11) |
| Twice the disks | 381 (46) | 306 (46) | the same | 364 (39) | 364 (39) |
| One job, on disks that an upload has filled | 74–76 | 87–96 | 86–96 | 80–82 | 69–81 |
| The slowest job of 2.2 s beside that of twice the disks | 6.0–6.7 | 5.0–5.9 | 5.0–5.9 | 3.9 | 3.9 |

- (a) A user's later stages are guessed as soon as its first has an output.
- (b) The first retry after an eviction may go to the disk that was cleared.
- (c) **A reducer leaves room for its job's queued mappers.** Waiting reducers had reserved whole disks, so their own mappers ran one at a time.
- (d) That counts the mappers that an upload has yet to bring.
- (e) A task that fits nowhere by the estimates is tried on the least overbooked disk. Free space had saturated at zero, so the same full worker was chosen each time, and 19 tasks went to notaries for nothing.

The rules alone gained no time. Two cases are slower than before. A job just over the disks takes a tenth longer, and gives the notaries under half as many tasks. A job beside an upload pays for one failed attempt on each disk.

## Not chosen

These were argued, and not built.

- **Evicting when a task is placed,** by the leader's estimates, would save that failed attempt. But a stage's first size is one worker's word, so a liar could empty honest disks.
- **Evicting inside the runner** would save it too, and is the thing to try if tasks of hours make it matter. Every runner would have to follow the order as it changes, and every fetched piece and scratch file would need an owner.
- **Letting evicted jobs back in at once.** They could refill the disk during each back-off of the writer's.
- **Putting tiny jobs first.** A stream of them would evict a large job again and again.

## Wrong guesses

- With rule 4 alone, notaries ran the early mappers of an upload that had filled the disks. Uploads now wait.
- After (c), more workers had just enough room to be given a balancing copy, which they could then drop as spare. A test counted 11 outputs made again where it allows 9. A copy now goes only where it leaves a quarter of the disk free.
- A notary looked for room for a second copy of an output before it saved it, so a full disk refused the very save that would have freed it. That copy is now optional, and leaves the result's files out.

## What is left

A job whose intermediates fit neither the fleet nor the notaries' scratch waits until there is more room. With eviction and without grants, [the search](room-search.md) deadlocked in 48 of 1,000 seeds, down from 84. Outputs were the cause in 2, down from 18.
