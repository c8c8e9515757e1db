# One withholding worker of three stops a job in passes

- **Found by** an independent check of the core, after [the mend for a silent worker](../passes.md#a-worker-that-never-answers).
- **How it showed:** With 500 reducers on disks of 3 MB, nothing ran or was proven in 5 runs of 10. The longest was watched for 480 s. Without that worker the job takes 9 s.
  [The rule of progress](../standstills.md) cut that to 60 to 90 s.
- **Cause:** Only the withholder can finish reducers, since it alone has its mappers' pieces. The others' reducers run late, and five waits then depended on them. We had guessed, wrongly, that seals took all the notary's slots. Mostly it was idle.
- **Fix:** None of those waits is kept. We found each by printing the leader's state in the simulated pauses that were left.

| What waited | Now |
|---|---|
| A notary that had been starved at a task got it again only once no worker was at that stage. All of the notaries' queue stood behind that task. | It gets it at once, if every notary has failed at it. |
| A rival waited for slots that late attempts had. We had deleted that rule, since no seed missed it. | A notary runs the task. |
| A mapper waited for the room of reducers that waited for it. | Their room is not counted on. |
| A task that fitted on no worker took its back-off with it to the notaries. | It starts afresh there. |
| A pass's mappers waited for slots that sampled audits of withheld outputs had. | One may always run. |

- **Result:** Before, 28 of 60 simulated jobs raised an alarm. With the first mend alone, 2 did. With all, none of 240 does, and the longest pause is 10 s.
- **Test:** `a_withholder_among_three_never_stops_a_job_of_many_reducers_in_passes`, which now allows no alarm and no pause of 20 s; `nor_does_it_on_disks_that_late_reducers_fill`; and the last three of [placement's tests](../../crates/core/scheduler/src/policy/tests/placement.rs).
  [The script](../../tests/known-bugs/withheld-seals-stop-job-in-passes) depends on chance, and is run by hand. With `STILL=60` it held in five runs of five, which took 58 to 68 s.
- **Cost:** Notaries run more of such a job's tasks, and sooner.
