# A mapper that is adopted from an earlier pass gets its honest worker put on probation

**This bug is open.**

- **Found by** reading, and shown in the simulator.
- **How it shows:** A PC sleeps through the end of a pass, and wakes under a new leader. Its mapper finishes first, and is taken to hold the present pass's pieces. Readers get nothing, so the output is made again after about 10 s, and the PC is blamed.
- **Cause:** Neither a fetch capability nor an answer says which pieces an attempt keeps.
- **Fix:** None was built. To adopt no mapper in passes would keep long ones from ever ending under frequent elections. A second inventory would cross the next assignment, which then counts as lost. It needs a new message, or each pass's first attempt in the ledger.
- **Test:** `a_mapper_that_a_new_leader_adopts_from_an_earlier_pass_costs_seconds_and_no_probation`, which is expected to fail only for the probation.
