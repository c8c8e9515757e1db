# One hostile worker can make a job of seconds take minutes, if it gets a stage's only task

**This bug is half open.**

- **Found by** an independent reading of this journal, which admits two misses of the aim that 2% of the workers cost at most half of a job's time and 30 s. Both were run again, in the simulator.
- **How it shows:** The producer of a stage's only task claims a huge output. On three seeds a job of 12 s took 408 to 412 s, and 692 s with the backstop's help if the producer then stalled too. Every result was right.
- **Cause:** With one task there is no median, so the claim is believed up to 16 times the task's input. Transfers of that size are then waited for. The k-mer job's notaries refuse such a table at once, but a user's pipeline has no such limit.
- **Fix:** The time for the next stage's tasks counts only as much of a lone output as is credible, which is at most four times the job's input. The test's job now takes 101 s, and not 412.
  To believe still less would have honest tasks that really write so much made again while they are being sent.
- **The other miss** is two stallers in a hundred, in a stage of one long task for each core. `computing --cores 2` took 1,557, 1,583 and 1,559 s on seeds 11 to 13, without the backstop. Calm, it took 1,183, 1,177 and 761 s: the first two are
  slower than [when it was first measured](../slowness.md#stallers-in-a-job-that-is-bound-by-cpu), and why was not looked into. A stall shows only when the honest tasks have finished, so only running every task twice would avoid this one.
- **No promise is broken.** The aim is a benchmark's. [The threat model](../../docs/threat-model.md#how-long-a-job-can-be-delayed) promises only its bound, and names both cases.
- **Test:** `the_size_that_a_stages_only_task_claims_does_not_hold_up_a_job`, which is expected to fail.
