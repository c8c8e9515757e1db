# A stage that declares more fuel than it uses overpays whoever runs it

- **Found by** reading the guide to the public page.
- **How it showed:** A task of a job that ended at once earned the points of ten minutes. Only the leaderboard was wrong.
- **Cause:** Points followed from the declared fuel, so that no worker's report could add to them.
- **Fix:** Workers report the fuel that they used. Each paid account's mean is one vote, and every run of the stage earns the lower median, up to what was declared. These were considered, and not built:
  - A notary's measurement is missing for most stages, since notaries run few tasks.
  - Paying each worker by its own report would pay liars more than the honest. The time that a run took, or the job, is the worker's to stretch.
  - Fuel in the signed commitment would let audits convict a false figure, but changes what stored commitments mean. A sealed task that is not audited could still lie.
- **Test:** `points_go_by_the_fuel_that_was_used_and_no_account_can_raise_them_alone`; `a_job_that_ends_at_once_does_not_earn_the_fuel_that_it_declared`.
- **Cost:** A stage that only one account runs earns at most a second for each run, however long it takes. A majority of a stage's accounts can still claim the declared fuel, and half of them can lower everybody's pay, their own too. That is open: `most_of_a_stages_accounts_together_cannot_set_its_pay` is expected to fail.
