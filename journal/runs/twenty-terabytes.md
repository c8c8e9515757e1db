# Climbing to twenty terabytes

- **Problem.** Nothing over a terabyte had ever finished, so the project's central claim rested on a simulator. The brief's job needs about 17 TB of disk, which no one machine of ours has.
- **Plan.** Rent disks and not cores: machines of one core, 4 GB of memory and 25 GB of free disk. Each is a notary or a worker, and the notaries' machines also make and upload the reads.
  The input has two copies, and no link is limited. **So this tests volume, and not home lines.** Each rung's question was written before it ran, and a rung is climbed only if the one below holds.

| Rung | Question | Stop it if |
|---|---|---|
| One machine | Do the harness, the check and the timeline work with hundreds of notaries? | |
| 1 TB | With each machine loaded as in the full run, are disk and CPU as estimated? Is the root that of [the earlier terabyte](terabytes.md)? | Nothing is proven for five minutes. |
| 4 TB | Do costs stay level as notaries multiply? Do the promises hold when machines fail at the peak? | The same. |
| 20 TB | Does the brief's job finalize rightly, with 2% liars and 10% churn an hour? | The same, or what is left of the budget could not finish it. It starts only if 4 TB predicts under 850 core-hours. |

No more than 500 machines could be had, where the plan for 20 TB needed 900. The notaries' disks take 322 of them. So the last rung has 175 workers of three cores, whose disks hold three quarters of the shuffle, and it also asks: **do [passes](../passes.md) work at full size?**
From the runs below we predict three passes, 1,900 s and 650 core-hours.
