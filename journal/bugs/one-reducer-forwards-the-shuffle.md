# One PC that loses UDP has the whole shuffle forwarded

**This bug is open** in part: a full notary keeps what it has forwarded from workers that nobody can connect to. Its copy is the only one that a later reader could fetch, and forwarding it again would use up the producer's cap. We tried no fix for that.

- **Found by** an independent check of jobs under faults.
- **How it showed:** One worker of 32 lost UDP while it had a reducer. The notaries forwarded over 200 MB of a shuffle of 244, against a cap of 67. Small disks filled, and the job stood still.
- **Cause:** Whether a worker may have reducers is asked only when they are placed. Any one stranded reader is believed, and forwarding is charged to the producers. A notary never discards a forwarded copy.
- **Fix:** A reducer whose worker stops being connectable gets a rival at once, and nothing is forwarded for it. Placement gives such a worker a reducer that others have failed at only if too few connectable ones are left. What is forwarded for any other reader counts against that reader's cap.
  A second check found that dials fail long before the worker reports that it has no UDP. Up to 47 MB were forwarded meanwhile, and stopped the job in 3 runs of 5. So a reducer that cannot dial three holders which most others can now gets a rival too. With that, two runs forwarded 3 and 4 MB, and ended.
  When a notary gives up an attempt for want of room or of its store, all notaries drop the outputs that they forwarded for readers who have them by now, if a steady worker holds them too. A refused upload does not set that off, and a new leader does not know which copies those are. On real processes, with 8 workers that could not dial each other and disks of 140 MB, a job that had stood still for two minutes now ended in under 30 s (one run each).
- **Test:** `full_notaries_drop_what_they_have_forwarded_once_its_readers_have_it`, `a_reducer_whose_dials_fail_before_its_worker_knows_why_goes_to_another` and `a_reducer_whose_worker_loses_udp_goes_to_another_and_the_shuffle_is_not_forwarded`, in the simulator; `a_reducer_that_two_accounts_have_failed_at_still_waits_for_a_connectable_worker`. Expected to fail: `full_notaries_make_room_among_the_outputs_of_workers_that_nobody_can_connect_to`.
- **Cost:** Such a reducer's pieces are fetched again. A dropped copy is forwarded again if a later reader cannot reach it, also after a mere outage of the store.
