# Nothing checked a table whose graph task could not finish

- **Found by** an independent check of the seals, by reading.
- **How it showed:** It has not: nobody knows a table that makes the graph kernel fail, as opposed to rejecting it.
- **Cause:** A joint seal waits for all its members, and a member that reads an unproven table is retried for ever.
- **Fix:** Once notaries have failed six times at a member, one runs its reducer. A false table then convicts its worker. With a true one, further failures fail the job as any others do.
- **Test:** `a_table_is_made_by_a_notary_if_notaries_cannot_run_a_task_that_reads_it`.
- **Cost:** None.
