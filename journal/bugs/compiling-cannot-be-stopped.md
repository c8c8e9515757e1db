# A compilation went on after its job was cancelled, and its memory had no limit

- **Found by** reading the documents' limits.
- **How it showed:** A module whose task had been told to stop was compiled to its end. An admitted module of 2 MiB, made of indirect calls, took 640 MB where 128 MiB were set aside.
- **Cause:** The compiler runs inside the node, and had no point at which to stop or to count its memory. [Admission's estimate](compile-bomb.md) leaves out what the compiler keeps of each finished function.
- **Fix:** Cranelift tells a profiler of each pass over each function. Ours unwinds the stack if the job has ended, the worker is paused or stopping, the task's time or slot is gone, or the thread has allocated 256 MiB
  beyond the estimate. Each is a local fault, and the last fails the job once [every notary has met it](greedy-kernel-fails-slowly.md). The end of one attempt does not stop it, or a machine whose tasks are overtaken would never get a module compiled.
  A child process was rejected: it would escape the worker's limit on its resident size, and `--pause-when-busy` would take it for the owner's work.
- **Test:** `cancelling_a_job_stops_the_compiling_of_its_modules`, `compiling_outlasts_its_attempt_but_not_its_job_or_its_time_limit`, `a_compilation_stops_at_any_pass_with_a_fault_that_is_never_signed_and_can_be_begun_again`,
  `a_compilation_is_stopped_at_its_limit_of_memory_with_a_fault_that_is_never_signed`
- **Cost:** Every allocation adds to a counter of its thread. The limit holds for jobs of version 6 too, since a new job can name that. A stopped compilation begins again. A pass is not interrupted: the longest that we could make took 1 s in a module of 1 MiB, and 3 s in one of 7. Nor is linking, which added up to
  half as much memory again. minimap2 takes 14 MiB.
