# A long task is not a slow worker

- **Problem.** An independent check saw one healthy assembly running five times before any audit. The scheduler held every run to its stage's median, or to a guess of 1.5 s. A user's tasks may differ a hundredfold, and a stage may have only one.
- **Decision.** Within its declared fuel, a user's task is also held to the other runs of the same task, and a stage has few races at once. An audit's clock starts when it has a core.
- **Status.** Current. The code is [`policy/redo/long_tasks`](../crates/core/scheduler/src/policy/redo/long_tasks.rs), and `waits_for_a_core` in [`policy/redo/attempts`](../crates/core/scheduler/src/policy/redo/attempts.rs).

## The rules

1. While no task of the stage has finished, a run is late when its fuel would have run out on a desktop.
2. Until then, a stage has one race for each 16 of its announced runs, or one. An account that has lost a race gets its rivals at once.
3. A rival is expected to take the geometric mean of what the first run had taken and the fuel's time.
4. An audit is held to its own task's first run, if that was longer than the median. So is a restoration.
5. A silent worker is waited for as long as it has computed, and not as long as the median. The lease still ends that.
6. An audit's clock stands while earlier attempts of its job take its worker's cores. It gets no discount for idle cores. [Two late audits in a row](runs/check-of-pipelines.md) end that.

Rules 1 to 5 need a declared budget, so the k-mer job never meets them. Rule 6 replaces an allowance that was worked out from the stage's *shortest* task.

## What they gain

Real processes: one task that spins, with five auditors, on nine workers that share four busy cores. One run each.

| | Runs that gave no answer | Workers' CPU | The job |
|---|---|---|---|
| Before | 3 | 205 s | 83 s |
| Now | 0 | 130 s | 56 s |

Simulated, with one core for each worker, and fuel for 600 s. A cell has the runs' time over the announced runs', and in brackets the notaries' time over one run of each task.
The first two columns count a run in full even if it lost a race, and the last counts it until the race ended. That matters only where the rivals start late, as in the last row but one.

| Tasks | Workers, auditors | Before | Rules 1, 2, 4, 5, and a rival held to the first run's time | Now |
|---|---|---|---|---|
| One of 100 s | 9, 5 | 2.00 (1.00) | 1.00 (0) | **1.00** (0) |
| 4 of 100 s | 9, 5 | 1.29 (0.25) | 1.04 (0.25) | **1.00** (0) |
| 40 of 100 s | 100, 0 | 1.10 (0) | 1.00 (0) | **1.00** (0) |
| A blank sample, and 11 of 100 s | 9, 5 | 1.92 (1.82) | 1.12 (0.36) | **1.06** (0.09) |
| The same | 100, 5 | 1.67 (0) | 1.17 (0.46) | **1.06** (0) |
| The same | 15, 0 | 6.00 (1.00) | 1.09 (0) | **1.09** (0) |
| One of 500 s, and 30 of 20 s | 100, 6 | 1.47 (0.95) | 1.14 (0.06) | **1.08** (0.02) |
| 100 from 6 to 150 s | 40, 6 | 1.01 (0.05) | 1.01 (0.05) | **1.00** (0) |

The k-mer job's simulations gave the same figures before and after: `pilot`, `homes`, `miniature` and `tenth` with liars and churn, and two of them with stallers.

## What they cost

| Simulated, until every task has an output | Before | Now |
|---|---|---|
| A staller has the only task, of 100 s, with fuel for 200 | 105 s | 301 s |
| A staller has one of five tasks of 20 s | 25 s | 81 s |
| The only task's PC loses power after a minute | 105 s | 190 s |
| A staller has a third of 12 tasks of 20 s, on three cores in all | 361 s | 301 s |
| `computing`, whole job, three seeds with 2% stallers | 1,896, 1,900, 2,198 s | 1,921, 1,852, 2,139 s |
| The same with 10% | 3,629 s | 3,526 s |
| The same with churn and liars, and no stallers | 1,430 s | 1,484 s |

The first three were quick before only because every task got needless rivals. Two stallers in a row cost a task of 2 s, with an hour's fuel, 495 s.
A job can also end later because notaries no longer run its tasks: the blank sample's on nine workers takes 901 s in place of 449.
In `computing` with stallers, notaries made 6 to 8 runs in place of 1. I did not find out why.

**A tenth is not a bound.** A sealed stage of five tasks may have one race, which is a fifth. And a run that outlasts its fuel's time, on an old PC, is hedged as before.

## Options

| Option | Why not |
|---|---|
| Workers report the fuel that they have used | A staller would report it too, so it gets the fuel's time either way. It would help only an honest slow PC with a stage's only task, for a new message. |
| Count a rival as one of the audits | Auditors must be drawn after the commitment. |
| Wait for the fuel's time always | Fuel is declared for the longest task, and generously. One staller would hold up each stage for that long. |
| Only one rival within the fuel's time | Not built. With 2% stallers, a job of 12,000 tasks has five double stalls, and each would cost the whole fuel. |
| Hold a rival to the time that the first run had taken | Built. Rivals then start at 1, 4 and 16 times the first wait, and the task of 500 s cost 1.13. |

## Wrong guesses

- **That the rivals were the worst of it.** Late *audits* cost more, since each sends its task to a notary, and takes the work of the other auditors with it.
- **That the allowance for queued work was what made audits late.** Replacing it alone raised the notaries' runs from 0.25 to 1.00. It had hidden the real cause: once a stage's outputs all exist, a rival counts as a cheap backup task, and is ordered at 1.2 times the median. That was applied to audits too.
- **That rule 6 held in every stage.** The first stage's attempts had no clock that could stand, so it did nothing there until [a later change](narrowed-draws.md). The figures above are from before that.
- **That a worker runs its attempts in the order in which it was given them.** It runs them as their inputs arrive, so the first of four audits may be the last.

The new order of events also brought out two older bugs: [a deadlock](bugs/disputed-seal-keeps-hope-of-room.md), and [a wait for room](bugs/rivals-take-a-mappers-room.md).
