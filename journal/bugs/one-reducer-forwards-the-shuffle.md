# One PC that loses UDP has the whole shuffle forwarded

- **Found by** an independent check of jobs under faults.
- **How it showed:** One worker of 32 lost UDP while it had a reducer. The notaries forwarded over 200 MB of a shuffle of 244, against a cap of 67. Small disks filled, and the job stood still.
- **Cause:** Whether a worker may have reducers is asked only when they are placed. Any one stranded reader is believed, and forwarding is charged to the producers. A notary never discards a forwarded copy.
- **Fix:** A reducer whose worker stops being connectable gets a rival at once, and nothing is forwarded for it. Placement gives such a worker a reducer that others have failed at only if too few connectable ones are left. What is forwarded for any other reader counts against that reader's cap.
  A second check found that dials fail long before the worker reports that it has no UDP. Up to 47 MB were forwarded meanwhile, and stopped the job in 3 runs of 5. So a reducer that cannot dial three holders which most others can now gets a rival too. With that, two runs forwarded 3 and 4 MB, and ended.
  When a notary gives up an attempt for want of room, all notaries drop the mappers' outputs that no reader lacks, if a steady worker holds them too. A refused upload does not set that off. On real processes, with 8 workers that could not dial each other and disks of 140 MB, a job that had stood still for two minutes now ended in under 30 s (one run each).
  At first the outputs of workers that nobody can connect to were left out of that, and could still stop a job. They are dropped too now: a notary can always fetch them again.
- **Test:** [one-reducer-forwards-the-shuffle](../../tests/known-bugs/one-reducer-forwards-the-shuffle), on real processes.
  `a_reducer_whose_worker_loses_udp_has_only_its_own_pieces_passed_through` and `small_notaries_pass_on_the_shuffle_of_workers_that_nobody_can_connect_to`, in the simulator. Pieces now [pass through](../pass-through.md) unstored.
- **Cost:** Such a reducer's pieces are fetched again. A dropped copy is forwarded again if a later reader cannot reach it. Each time counts against its producer's cap, beyond which a notary runs the task.
