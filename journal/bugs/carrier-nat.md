# Volunteers behind one carrier's NAT make a job of seconds take minutes

- **Found by** reading, and shown by an independent check of volunteers' PCs.
- **How it showed:** Six homes shared a NAT that does not loop packets back. A job of 3 s took 438 s, and nothing was forwarded. With three of the six behind it, it took 8 s.
- **Cause:** Forwarding is decided from the declared reach alone. Failed dials are retried for ever, and never reported.
- **Fix:** A worker reports a holder that it has twice failed to dial. An output that a reader lacks, and whose holders are all out of its reach, is forwarded. The bytes count against the reader's account, which has the same cap as a producer's, so a false report costs a bounded amount and blames nobody.
- **Test:** `workers_behind_one_carriers_nat_get_each_others_outputs_from_a_notary` and `nothing_passes_for_an_account_beyond_its_cap_and_the_job_still_ends`, in the simulator; `homes_behind_one_carriers_nat_have_their_outputs_forwarded`, on real processes.
- **Cost:** One more kind of report. Such a grid loses about 15 s on the failed dials, once in ten minutes, and its shuffle passes through the notaries.
