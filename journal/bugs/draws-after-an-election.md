# Just after an election, auditors could be drawn among those who were first back

- **Found by** an independent check that read the code, and then shown in the simulator.
- **How it showed:** a new leader drew the auditors of a full audit while a third of the accounts were still away.
- **Cause:** it knew only the *number* of its predecessor's accounts, and only if it had not restarted and a coordinator was missing. Attackers who joined just then made up the number.
- **Fix:** the ledger has the accounts that are in the draw, to within one in a hundred. A new leader waits for up to 30 s, until all of those very accounts are back.
  At first it waited only for 19 in 20. If the rest were honest, 2% of attackers became 2.1%, and the stated risk was too low.
- **Test:** `newcomers_do_not_stand_in_for_the_accounts_that_a_new_leader_has_yet_to_hear_from`; `a_new_leader_draws_no_auditor_while_a_single_account_of_many_is_on_its_way`.
- **Cost:** a log entry whenever a hundredth of the accounts have come or gone, and at most one a second. If any has left for good, full audits begin 30 s late. In a large grid that is so after every election.
  An account that joined too lately to be noted is not waited for. It enters the draw when it reaches the new leader, as any newcomer does.
