# A notary's run that has no room

- **Problem.** The door grants room for what a job stores, and not for a notary's run of one of its tasks. On a well-filled store, jobs [waited for ever](bugs/notary-run-has-no-room.md) for such a run.
- **Decision.** Once a notary has had no room, and none to come, it is asked for less: for nothing if a worker may run the task, and otherwise only for the output's root. No job fails for this, since a liar can bring such a run about.
- **Result.** Three jobs that stood still for as long as they were watched, 100 to 150 s, now end within a minute with the reference's root.
- **Status.** Current. The second and third steps below hold from format 7. The code is in [`policy/verdicts`](../crates/core/scheduler/src/policy/verdicts.rs) and [`step/eviction`](../crates/core/scheduler/src/step/eviction.rs).

## The steps

| The notary was to run the task | Then | That is safe because |
|---|---|---|
| To save time, or to show that a holder withholds | Workers run it. If only suspects hold its table, another worker makes that again. Five failures, or the workers' own want of room, send it back to a notary, and are then counted afresh. | A worker's output is checked like any other. |
| To settle a dispute or a broken seal, or to prove a stage | The notary hashes the output and keeps no piece, as a mapper does with other passes' pieces. A worker makes it again for that root. | The ledger takes the same finding as ever, and readers check each piece against the root. |
| Only because the output is too long, and even that run has no room | The seal reads those very outputs, however long they are. | The limit guards a job's time. The built-in seal is sound without it, since it bounds the k-mers that it counts. A user's seal may not be, and keeps its limit. |

The second step waits until each notary has had its turn. Taken at the first refusal, it came before the rule by which a job that has outgrown its claim gives way to such a run, and that rule's test failed.
So such a job still fails, where a run that keeps nothing might have spared it.

An output that is too large for every notary to keep [takes the second step too](bugs/lie-fails-job-with-large-output.md), if a worker has claimed it.

A new leader adopts no run that keeps nothing, since it would take the notary for a holder.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Claim one reducer's run at the door, or plan reducers to fit the scratch | Skewed reads make a reducer of any size, and the door knows only the input's. |
| Fail the job and keep its input, as for [crowding](crowding.md) | One lie would then fail a job that honest workers finish. |
| Void a broken seal's tasks, and have workers run them again | It convicts nobody and finds no lying mapper, so it need not end. |
| **Ask the notary for less** | Chosen. The second step alone did not end the job of barcoded reads, whose reducers spill while they sort. That took the third. |

## Limits

- A run that settles a lie still needs room for what it reads, beyond the notary's memory, and for its kernel's scratch files. So does a run for a user's output that is too long. Without that room the job waits, and says so.
- Where the third step is taken, a liar's padded output is fetched until the disk is full, or its seal breaks.
