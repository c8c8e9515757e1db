# A job that read a weakly proven result reported no risk

- **Found by** an independent check of what users can do.
- **How it showed:** the parent's risk of collusion was 0.33. Its child's was "none", and the public page said that no check depended on trusting a volunteer.
- **Cause:** a receipt's risk came from the job's own pipeline alone.
- **Fix:** [the ledger records each job's parents](../parents-risk.md).
- **Test:** `a_weak_jobs_risk_shows_wherever_its_descendants_do_even_once_it_is_deleted`; `the_risk_that_a_user_accepts_includes_what_the_job_inherits`; `ancestors_are_remembered_for_as_long_as_a_descendant_is_and_no_longer`.
- **Cost:** about 100 bytes of the ledger for each link. `submit` makes one more request for each parent.
