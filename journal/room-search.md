# Searching for jobs that wait for each other's room

## The problem

Acknowledged jobs could stand still for good on the notaries' disks. Each case was found by hand, on real processes, and the last fix made a new one. The simulator could show none of them: its store was a set of roots.

## The model

`sim/src/store.rs` gives it a finite store. Copies of inputs, tables and results are placed by the real rendezvous hashing, and a notary that is down or full is passed over.

A seed of `sim/src/deadlocks.rs` decides one to five notaries of 150 to 450 MB, three to six workers, and two to five jobs of three kinds. A third of the seeds have an open upload, a third a liar, a third a runner that is lost
for a while, and a quarter a failover. Results are deleted as soon as they are there. Jobs stand still if the ledger records no progress for 15 minutes.

## What it found in the rules that guessed

The commit "Give the simulator a finite store, and search it for deadlocks" models the three ratios that limited uploads, the look at the other disks before a save, and `bytes_to_fit`.
A seed counted only if a job that stalled ended when it was run alone. 1,000 seeds took 22 s on four cores, and **84 deadlocked**:

| The jobs end | Seeds | Known as |
|---|---|---|
| Without the open upload | 21 | [An earlier upload stalls jobs](bugs/earlier-upload-stalls-jobs.md) |
| If their inputs are tiny | 45 | [Jobs deadlock on the notaries](bugs/jobs-deadlock-on-notaries.md) |
| Neither way | 18 | Outputs in each other's way, as when one job has stored a small log |

Of 3,551 jobs, 545 were refused, 2,785 were finalized and 221 stalled. The three known cases, typed in with the sizes of a real run, stalled at the first try.
