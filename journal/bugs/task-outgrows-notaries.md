# A task that the notaries had no memory for was retried, and nobody was told why

- **Found by** running what had been known only from reading.
- **How it showed:** The system refused the only notary a task's 420 MiB. The task was tried again and again. `job status` gave no reason, and `job explain` said that it waited "for a notary to run it".
- **Cause:** The sandbox reported the system's refusal as a failure of the program. That is not shown as an outage, and counts towards failing the job. The status had no field for a want of memory either.
- **Fix:** A refusal to grow a module's memory is reported as a want of memory. `job status`, `job wait` and `job explain` say so, and the job goes on when a notary has enough. A module whose initial memory is refused still counts as failing, with the system's error as the reason. A notary that the system kills reports nothing, so it needs [the memory that the guide asks for](../../docs/sizing.md#what-a-host-needs). Those two were not run.
- **Test:** [task-outgrows-notaries](../../tests/known-bugs/task-outgrows-notaries).
- **Cost:** The status gains `waits_for_memory`. Such a job waits for the operator, as the threat model says, and is no longer failed after many tries.
