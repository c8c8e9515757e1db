# A mapper that was adopted from an earlier pass got its honest worker put on probation

- **Found by** reading, and shown in the simulator.
- **How it showed:** A PC slept through the end of a pass, and woke under a new leader. Its mapper finished first, and was taken to hold the present pass's pieces. Readers got nothing, so the output was made again after about 10 s, and the PC was blamed.
- **Cause:** Neither a fetch capability nor an answer said which pieces an attempt keeps.
- **Fix:** From format 7 on, the pass is mixed into the `plan` of a mapper's capability. Only leaders read that field, and they already adopt an attempt only if it matches. So no message changes, and workers of any release carry it.
- **Options that lost:** To adopt no mapper in passes would keep long ones from ever ending under frequent elections. A second inventory would cross the next assignment, which then counts as lost. Each pass's first attempt in the ledger would miss a pass whose note was lost with its leader.
- **Test:** `a_mapper_of_an_earlier_pass_that_wakes_under_a_new_leader_costs_no_probation`. As an expected failure it also waited for the old mapper to finish, which no longer happens. `a_new_leader_adopts_a_mapper_of_the_present_pass` guards the other side.
- **Cost:** If the leader changes within minutes of `cluster activate`, the mappers that were running in a pass before it begin again.
