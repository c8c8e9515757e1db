# One submitter with thousands of jobs

- **Problem.** [An independent attack](attack.md#fair-sharing-and-the-shared-limiters) kept 4,000 tiny jobs running behind five slow seals, and that stopped everybody's jobs.
- **Decision.** Only a submitter's oldest 256 jobs are *active*. The rest are acknowledged as before, and wait in order. A submitter with more than four jobs has one share of the runners' slots for all of them.
- **Result.** Beside 4,000 such jobs, a k-mer job had not finished after 45 s, and now takes 0.45 s.
- **Status.** Current. The code is [`state/submitters`](../crates/core/scheduler/src/state/submitters.rs), and `place_queued` in [`step/attempts`](../crates/core/scheduler/src/step/attempts.rs).

## Measurements

These are real processes of the release build, on three cores of a busy machine: one coordinator, one notary with one core, and two workers. One submitter has five slow seals, and then adds tiny jobs that wait for them.
Another submits 1 million bases, and waits for the result. That takes 0.22 s on an idle grid. Each cell has three such jobs in turn, and the share of that time for which the leader's scheduler was busy.

| Tiny jobs | Before | After |
|---|---|---|
| 0 | 0.38 to 0.42 s; 1% | 0.37 to 0.40 s; 1% |
| 500 | 0.33 to 0.38 s; 15 to 18% | 0.42 to 0.54 s; 6 to 8% |
| 2,000 | 20 s, and then 0.8 to 1.0 s; 82 to 98% | 0.39 to 0.49 s; 8 to 10% |
| 4,000 | The first had not finished after 45 s; 99% | 0.41 to 0.50 s; 7 to 8% |
| 8,000 | | 0.57 to 0.63 s; 10 to 12% |

Without the slow seals, 3,000 tiny jobs finished about as fast as they could be submitted, both before and after.

Ten simulated runs of six profiles, two of them with a second job, printed the same timelines and figures before and after.

## Why it takes two rules

There were two causes, which is why the first mend, a faster search alone, failed.

1. **A step's cost grew with the square of the jobs.** `place_queued` took 57% of the coordinator's time. It searched all jobs for each one that it placed, and `is_crowded_out` counted them all again. Both now use an index.
   But five other loops visit every job, and each job may have an attempt on a full notary, which holds at most 8,192. A bound on active jobs limits all of these at once.
2. **Ties went to the older job.** With more jobs than slots, most jobs have no attempt, so a newcomer waited until the whole backlog had drained. The bound does not mend this: each job that becomes active is still older than the newcomer. Sharing by submitter does.

The tests are in [`many_jobs.rs`](../crates/testing/sim/tests/many_jobs.rs), in virtual time. With the bound taken out, two of the three fail. With the joint share taken out, the third does.
The simulator's 4,000 random seeds also pass with the bound lowered to one job and to two, so that jobs wait for their turn while nodes fail.

## Choices

- **Not a default quota.** It would refuse an honest batch, and change what the ledger accepts. Waiting needs no change to any format: which jobs are active follows from the ledger, so every leader finds the same ones.
- **256,** because 500 jobs did no harm, and a batch of jobs with one task each should still be able to use some hundreds of PCs.
- **Up to four jobs keep a share each,** so that a grid with a few jobs is scheduled just as it was measured. The price is that such a submitter can have four shares to another's one. Setting `JOBS_WITH_OWN_SHARE_MAX` to 1 would share strictly by submitter.

## What remains

- A batch of thousands of jobs with one task each uses at most 256 workers at once, however large the grid. One job with thousands of tasks has no such limit.
- If 256 of a submitter's jobs cannot finish, their later jobs wait until some are cancelled. Only `job explain` says that a job waits for its turn: `job status` and the dashboard show no progress.
- The bound is for each token's name. By arithmetic, 32 of them could fill a notary's 8,192 attempts.
- Waiting jobs still take room in the ledger and the store, and opening an upload or listing jobs visits them all. Each tick still makes one lookup for each, among the inputs that may be prefetched. Only a quota bounds that. More than 8,000 were not tried.
- Holders' uplinks are still shared between active jobs, and not between submitters.
- When a leader of this build takes over from an earlier one, a submitter's jobs beyond the 256th are set aside, and their unsaved outputs are made again later. That was not tested.
