# A job that only the backstop could end never ended, if leaders changed often

- **Found by** an independent check of the threat model, and then shown in the simulator.
- **How it showed:** with an election every 10 s, a tiny job whose estimates were blind had not ended after an hour. At 20 TB, an election a day would have done the same.
- **Cause:** deadlines and rescues were soft state.
- **Fix:** the leader notes in the ledger each rescue, with its step and its attempts, and the waits that are next in turn. Its successor goes on with them. Other waits begin afresh, which the bound allows for, since they have to wait for their turn anyway.
- **Test:** `deadlines_outlast_leaders_that_each_last_less_than_an_allowance` and `a_new_leader_goes_on_with_a_rescue_and_keeps_its_attempts`.
- **Cost:** a new command and table in format 3. While a job runs, the log gets one entry a minute, and more in a term's first four minutes or when a rescue takes a step. At full size an entry has up to about 100 kB, by arithmetic.
