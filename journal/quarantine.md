# One job's panic must not be every job's

- **Problem.** The scheduler asserts its invariants in release builds, and a panic ended the coordinator. If the cause lay in a job's record, each new leader would meet it, and the grid would stay down. [One such crash](bugs/sleeping-pc-crashes-leader.md) was real, though its cause was soft state.
- **Decision.** Throw the whole scheduler away, and start another in the same term. From its second panic on, a job is left alone for a while.
- **Status.** Holds.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Catch the panic around each job's part of a step, and close that job. | A step also changes the fleet's indexes and counts, so it would go on from half-applied state. |
| Fail the job. | That discards an input of 20 TB for a bug of ours, and the blame may be wrong. |
| Exit, after noting the job in the ledger. | It needs a new format, and costs the sessions of a coordinator. |
| Hide the job from the scheduler's copy of the ledger. | It would look ended, so workers would be told to delete its outputs. |
| **Replace the scheduler, and leave the job inactive.** | |

## How it works

A new leader already builds all soft state from the ledger and the runners' inventories, and already copes with running jobs that are not active. The replacement uses both. It waits until all that its predecessor proposed
is decided, and drops the gateways' links, which makes every runner send an inventory. It inherits two things, each of which is written by a single assignment: the last attempt's id, so that none is used twice, and the job that was looked at last.

That job is only a suspect. A fault in the fleet's bookkeeping can strike just after an innocent job was visited. So the first panic costs a job nothing, which also suits causes that lay in soft state. Each later one
adds five minutes to its pause, up to an hour. The job's outputs stay on the workers, and its submitter can cancel it.

An independent check noticed two consequences that we had missed. The torture knew a panic only by an exit, so it now reads the coordinators' logs too. And a job that is set aside counted as one that nobody can run,
which could have failed a job that waited for its room.

## What it leaves

- A job with a lasting fault waits for an upgrade, and says so. It does not end by itself.
- The count is not in the ledger, so each new leader pays two takeovers to learn it.
- `job status` has no field for it. `job explain` says it, and the dashboard shows an outage.
- A panic in the ledger is another matter, since replicas must agree. There the defence is the fuzzer.
