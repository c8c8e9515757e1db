# After a full disk a worker never rejoined, and said that it was connected

- **Found by** an independent check of the edges.
- **How it showed:** once its log could not be written, the next task that logged died. Notaries and coordinators did the same on a closed pipe.
- **Cause:** the logger reported a failed write with `eprintln!`, which panics. Nobody watched a runner's own tasks.
- **Fix:** such a line is dropped. A runner stops if one of its tasks panics: a notary exits, and an installed worker starts again after 10 s.
- **Test:** `a_grid_works_although_no_line_of_its_logs_can_be_written`; `a_runner_stops_and_says_why_when_one_of_its_tasks_panics`. That a server exits when any other part ends:
  `a_notary_exits_and_says_why_when_one_of_its_parts_ends`; `a_coordinator_fails_when_one_of_its_parts_ends_or_panics`; `a_coordinator_whose_ledger_has_stopped_exits`.
- **Cost:** none.
