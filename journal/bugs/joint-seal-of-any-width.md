# A submitter could ask for a joint seal of any width

- **Found by** an independent check of the seals, by reading.
- **How it showed:** In a unit test, a pipeline with 1,025 graph tasks under one seal passed as the k-mer job's. One lie can have a notary run all of a seal's members.
- **Cause:** The check of a submitted pipeline copied its choice of seal, and did not ask whether its widths allowed that.
- **Fix:** It now asks, by the planner's own rule.
- **Test:** `a_joint_seal_of_more_members_than_we_would_plan_is_refused`.
- **Cost:** None. No client of ours sends such a pipeline.
