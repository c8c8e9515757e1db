# One submitter with thousands of jobs

- **Problem.** [An independent attack](runs/attack.md#fair-sharing-and-the-shared-limiters) kept 4,000 tiny jobs running behind five slow seals, and that stopped everybody's jobs.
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

## A third rule: few jobs under way

An independent check then saw another submitter's small jobs take 14 s at the median and 51 s at worst, beside 2,000 jobs, on full cores and with three restarts. It did not find why.

Our first guess, and the check's, was an unfair queue in the scheduler. But the scheduler had hardly any queue. Three notaries have 384 slots, which is more than the 256 active jobs, so each step of each of them was
assigned at once. The batch queued *inside* the nodes. Only their cores are shared by submitter: their disks, connections and the leader's log serve in order of arrival. So the other job took about as long as one of the batch's own,
which is 256 jobs divided by the grid's rate. The measurements above had missed this, since their batch was stuck behind five seals, and so did no work.

A batch now begins a job only while it has fewer than two under way for each of the workers' cores (since replaced by [jobs in turn](runs/ordinary-days.md#queued-jobs)). These are real processes of a development build:
three coordinators, three notaries and 24 workers, all on **one core** of a busy machine. There were 2,000 jobs of 100 kbases, and another submitter's job of 500 kbases every 5 s. The leader, a notary and the next leader were restarted.

| | The other's jobs: median, worst | The batch |
|---|---|---|
| No limit | 7.3 s, 20.7 s | about 155 s |
| No limit, a few commits earlier | 7.1 s, 10.6 s | about 175 s |
| Two for each core | 2.7 s, 4.8 s; and again 3.1 s, 7.8 s | about 115 s, both times |

Alone, the other job takes 0.3 s. **We never saw 51 s.** The worst with release 0.2.0 was 27 s, while a restarted notary was not ready and the store reported an outage. So the rest of that wait was probably the slow survey after a restart and the
back-off of 30 s, which have both been mended since. That was a guess.

It was reproduced later, by starving the grid further: two such grids on one core of a busy machine, so that a notary got about 4% of a core. `scripts/beside-a-batch` makes these runs, one each here, and says what each slow job waits for.

| | The other's jobs: median, worst | What the worst waited for |
|---|---|---|
| 0.2.0, starved | 3.9 s, 39 s | A notary. It retried after outages of the store, since starved notaries stopped answering each other. |
| Now, starved | 4.5 s, **67 s** | A notary, at each of its last steps. There was no outage and no back-off. |
| Now, with most of one core | 3.3 s, 8.7 s | |

The starved runs had a core each to themselves for their first half, and were stopped before the batch ended. So a wait of that length needs no unfair queue in the scheduler: a job's last steps all need a notary, and a starved one takes over ten seconds for each.
**That is not mended.** Nor did we measure how much of a notary's time goes to [its surveys](catching-up.md#a-restart-on-a-busy-grid), which grow with the batch.

The limit has a price in the simulator, where one notary's core is the bottleneck. The jobs move in a convoy, and the notary idles while they all take their other steps.

| Jobs for each core (simulated) | The other's job, in seals of the notary | The notary is busy |
|---|---|---|
| No limit | 138 | 96% |
| 4 | 60 | 84% |
| 3 | 24 | 80% |
| **2** | 44 | 72% |

The middle column is one job each, and so depends on where it meets the convoy. We kept two, because with real processes the batch got faster.

The convoy has since been broken up: only two jobs for each of the notaries' cores, and at least five, may wait for their first proof. Simulated, the notary is then 98% busy, and the other job takes 25 seals.
With eight it was 83%, and with two 50%, so that number was chosen with the test in view. Real processes have not been measured again.

Our first version counted only jobs with an attempt, and did almost nothing (106 seals). A job has none at the instant between two steps, which is just when the next job is chosen. Making every queue in every node fair
would need no limit, but there are about ten. A limit that applies only while another submitter has a job comes too late for that job, which finds the queues full.

## Choices

- **Not a default quota.** It would refuse an honest batch, and change what the ledger accepts. Waiting needs no change to any format: which jobs are active follows from the ledger, so every leader finds the same ones.
- **256,** because 500 jobs did no harm, and a batch of jobs with one task each should still be able to use some hundreds of PCs.
- **Up to four jobs keep a share each,** so that a grid with a few jobs is scheduled just as it was measured. The price is that such a submitter can have four shares to another's one. Setting `JOBS_WITH_OWN_SHARE_MAX` to 1 would share strictly by submitter.

## What remains

- A batch of thousands of jobs with one task each uses at most 256 workers at once, however large the grid. One job with thousands of tasks has no such limit.
- If 256 of a submitter's jobs cannot finish, their later jobs wait until some are cancelled. Only `job explain` says that a job waits for its turn: `job status` and the dashboard show no progress.
- The bound is for each token's name. By arithmetic, 32 of them could fill a notary's 8,192 attempts.
- Waiting jobs still take room in the ledger and the store, and opening an upload or listing jobs visits them all. Each tick still makes one lookup for each, among the inputs that may be prefetched. Only a quota bounds that. More than 8,000 were not tried.
- On a fleet of 128 cores or more, the third rule does nothing. If the notaries are its bottleneck, another job takes about as long as 256 of a batch's do.
- Holders' uplinks are still shared between active jobs, and not between submitters.
- When a leader of this build takes over from an earlier one, a submitter's jobs beyond the 256th are set aside, and their unsaved outputs are made again later. That was not tested.
