# Mappers waited at notaries that could not reach the coordinators

- **Found by** an independent check of the core, which saw it once.
- **How it showed:** With two notaries of six cut off from the coordinators, and not from the workers, a job of a second took 74 s, three times of three.
- **Cause:** A notary asks a coordinator whether a part belongs to the job before it serves it, and waited for that through three rounds of all coordinators. A worker takes that for a queue. So if both copies were on such notaries, it never asked the others, who could have fetched the part.
- **Fix:** A notary that has no session gives that question up after a second, and the worker asks another. Clients' requests already had a limit, and workers give a request for a table only a few seconds.
- **Test:** [notary-without-coordinators](../../tests/known-bugs/notary-without-coordinators). The job now takes 5 to 8 s on a busy machine. The script does not judge by time, and so failed in only two runs of three without the fix.
  `a_mapper_gets_a_part_whose_every_copy_is_on_notaries_that_cannot_reach_the_coordinators` counts the notaries' tries instead.
- **Cost:** While no notary reaches a coordinator, workers repeat their requests, up to 8 s apart, where they used to wait.
