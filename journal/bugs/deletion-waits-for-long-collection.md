# A deleted result stayed for minutes on a notary that had many jobs to look through

- **Found by** `lab torture --seed 9601 --scenarios`, where three of seven deletions were not erased within 180 s.
- **How it showed:** A notary with 1,000 jobs came back without its checklist, as after a restore. A job that had been deleted meanwhile went after 1 s if its id was the lowest, and after 31 and 34 s if it was the highest.
  At that rate the torture's 6,395 jobs take over 200 s. We did not repeat that run to its end, so this is its likely cause, and not a proven one. Our guess of an open backup was wrong: the scenarios do not overlap.
- **Cause:** A round of garbage collection took the jobs in the order of their ids, with several questions to the ledger for each that it had no record of.
- **Fix:** Jobs that the ledger no longer lists come first, and again every 15 s of a long round. Each is still asked about before anything is deleted. In the same trial, every job now goes within a second.
- **Test:** `a_deletion_does_not_wait_until_all_other_jobs_have_been_looked_through`.
- **Cost:** A long round asks for the list of jobs as often as short ones do. A result whose job keeps a dataset, or the reverse, still waits for its turn.
