# One false table stops a job

- **Found by:** an independent check of 0.9.0, with a liar of its own.
- **How it showed:** a reducer signed a well-formed table of 9 MB, in a job whose input was 1 MB. Its graph task filled every disk that it was given, 188 times in 31 minutes. Nobody was convicted, and `job explain` blamed the notaries' disks.
- **Cause:** the graph task sorts its table on disk, which took 140 times the table's size. The table is sealed only after that task has run. A full disk in a run was never counted against the run's input, and it restarted the backstop's wait.
- **Fix:** [a full disk is evidence about the bytes that were being read](../reads-of-unproven-bytes.md). A false piece of a mapper's, which can do the same to a reducer, is covered too.
- **Tests:** `a_false_table_that_fills_every_disk_stops_no_job`, on real processes, and `an_output_that_fills_its_readers_disks_stops_no_job`, in the simulator.
- **Cost:** protocol 10, and some needless runs while notaries' disks are really full.
