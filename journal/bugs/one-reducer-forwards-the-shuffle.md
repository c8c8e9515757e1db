# One PC that loses UDP has the whole shuffle forwarded

- **Found by** an independent check of jobs under faults.
- **How it showed:** One worker of 32 lost UDP while it had a reducer. The notaries forwarded over 200 MB of a shuffle of 244, against a cap of 67. Small disks filled, and the job stood still.
- **Cause:** Whether a worker may have reducers is asked only when they are placed. Any one stranded reader is believed, and forwarding is charged to the producers. A notary never discards a forwarded copy.
- **Fix:** A reducer whose worker stops being connectable gets a rival at once, and nothing is forwarded for it. Placement gives such a worker a reducer that others have failed at only if too few connectable ones are left. What is forwarded for any other reader counts against that reader's cap.
- **Test:** `a_reducer_whose_worker_loses_udp_goes_to_another_and_the_shuffle_is_not_forwarded`, in the simulator; `a_reducer_that_two_accounts_have_failed_at_still_waits_for_a_connectable_worker`.
- **Cost:** Such a reducer's pieces are fetched again.
