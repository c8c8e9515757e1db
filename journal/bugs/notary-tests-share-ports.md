# The notary's tests failed now and then

- **Found by** CI, once, and by an independent check: 2 runs of 25 on a busy machine ended with "Address already in use".
- **Cause:** Three faults of the harness. It drew ports at random, and released them before a notary bound them. It sent requests to notaries that had not yet been told the keys. And its stand-in for the coordinators never assigned an attempt again that a withdrawing notary had dropped.
  We do not know which of them failed `a_replacement_waits_while_the_table_that_it_replaces_is_out_of_reach` in CI. By reading, the product answers `Unavailable` on every path there.
- **Fix:** A port is claimed by listening on the one before it, until the tests end. A grid has started only when each notary says that it takes requests. An attempt that a new session's inventory lacks is assigned again, as a real leader does.
  Tests that wrote a script and ran it could meet "text file busy", since another test's child held it open. Another process now writes it, and two retry loops are gone.
- **Test:** Each fault is forced: `an_address_that_is_not_yet_bound_is_not_handed_out_again`; `a_grid_has_started_only_once_its_notaries_know_the_keys`; `an_attempt_that_was_lost_with_a_session_is_assigned_again`.
- **Cost:** None.
