# An honest pipeline spends every account's cap on passed pieces

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** On PCs without UDP, an unsealed pipeline with shuffles took over 245 s, and 22 s with UDP.
- **Cause:** The cap is a multiple of an account's share of one stage. All stages and all audits are charged to it, at both ends.
- **Fix:** [Every assignment adds to the cap](../caps-follow-assignments.md), and a holder no longer pays for what it is asked. The job takes 20 s.
- **Test:** `audits_of_several_shuffles_spend_no_cap`; `greedy_readers_do_not_get_their_holder_stopped`.
- **Cost:** The leader keeps 12 bytes for each attempt of a running job.
