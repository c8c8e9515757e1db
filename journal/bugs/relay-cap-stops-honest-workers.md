# The cap on passed pieces stops honest workers in a small grid

- **Found by** an independent search for stalls on real processes.
- **How it showed:** Under five accounts that cannot dial each other ran a sweep. Passing stopped after 145 MB of 240, and a job of 7 s took from 93 s to over 200.
- **Cause:** The cap believes a stage's size only once five accounts have shown it. Until then it goes by the job's input.
- **Fix:** [The cap follows what the leader assigned](../caps-follow-assignments.md), and every stop expires. The job takes 7 s.
- **Test:** `four_accounts_pass_a_shuffle_that_is_far_larger_than_its_input`; `an_account_that_has_read_too_much_is_stopped_for_ten_minutes`.
- **Cost:** A hostile account can spend its cap every ten minutes, and not once for each job and leader.
