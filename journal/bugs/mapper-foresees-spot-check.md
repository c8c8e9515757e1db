# A mapper in passes knew where its spot check would not look

- **Found by** an independent reading of the notaries' code.
- **How it showed:** Only in the simulator, where 84 of 88 mappers were run for the second pass by the worker that had first signed them.
- **Cause:** A spot check can read only the first pass's pieces, and the mapper is told which those are. It could spoil all the others, and then repeat its lie, since a task goes back to the worker that has its input. Seals would find that, so it costs only time.
- **Fix:** A mapper that one account alone has signed goes to another for the next pass, if one has room. That run checks every piece.
- **Test:** `a_mapper_cannot_count_on_being_the_one_to_run_its_task_for_the_next_pass`.
- **Cost:** The second pass cannot use input that the first has left on a worker. A colluder may get the task, and so may the signer if nobody else has room.
