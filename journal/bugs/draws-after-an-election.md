# Just after an election, auditors could be drawn among those who were first back

- **Found by** an independent check that read the code, and then shown in the simulator.
- **How it showed:** a new leader drew the auditors of a full audit while a third of the accounts were still away.
- **Cause:** it knew only the *number* of its predecessor's accounts, and only if it had not restarted and a coordinator was missing. Attackers who joined just then made up the number.
- **Fix:** the ledger has the accounts that are in the draw, to within one in a hundred. A new leader waits for up to 30 s, until 19 in 20 of those very accounts are back.
- **Test:** `newcomers_do_not_stand_in_for_the_accounts_that_a_new_leader_has_yet_to_hear_from`.
- **Cost:** a log entry whenever a hundredth of the accounts have come or gone, and at most one a second. If many left for good during an outage, full audits begin 30 s late.
  The receipt's share of attackers must still hold among those who answer, so allow for the twentieth that may be missing.
