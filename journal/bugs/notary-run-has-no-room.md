# A job waited for ever for a notary's run that had no room

- **Found by** an independent check, on three disks of 100 MB that were well filled with old results.
- **How it showed:** A k-mer job within its claim stood still beside idle workers, "waiting for room on a notary's disk". Any of three things was enough: one restart of a worker during a graph task, one forged table, or barcoded reads that make a few reducers large.
- **Cause:** Nothing grants a notary the room to run a task, and a full disk is retried for ever. Three of the six reasons to give a notary a worker's task had no way back: a table that only a suspect holds, a table that a notary has made, and a task that is too large for a home line.
  And a broken seal, or an output that is too long, waited for a notary's run that had to keep the whole output.
- **Fix:** [Three steps](../notary-runs-without-room.md), each taken once a notary has had no room and none to come. A task that a worker may run goes back to the workers. From format 7, a run that settles a doubt only hashes its output.
  If that has no room either, and the output was only too long, its seal reads it after all.
- **Test:** [`notary_runs`](../../crates/testing/sim/tests/policies/notary_runs.rs) in the simulator; `an_output_that_is_too_long_is_sealed_once_a_notary_has_had_no_room_even_to_hash_it`; `outputs_whose_length_is_waived_must_still_pass_their_seal`.
  By hand, [`notary-run-has-no-room`](../../tests/known-bugs/notary-run-has-no-room), also with `--lie` and `--skew`.
- **Cost:** On such disks a worker makes the true output once more. A log command, `WaiveLength`, is new in format 7.
- **Still open:** After a lie, a notary needs room for the task's input and its kernel's scratch files. Without it the job waits for the operator, and does not fail: `a_lie_is_settled_by_a_notary_that_has_no_room_for_the_tasks_input`.
