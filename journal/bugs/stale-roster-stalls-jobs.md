# Jobs stood still beside a coordinator that had missed a rotation

- **Found by** an independent check of the promises under faults.
- **How it showed:** One host of three missed a rotation of the signing key, and came back. Jobs of a few seconds did not end once a notary and some workers had their sessions with it.
- **Cause:** Each coordinator gave runners the roster of its own settings, and they took it. They then refused the new key, and trusted the retired one without end.
- **Fix:** The leader tells every gateway the newest roster that any of them has, and that is what runners get, also in the middle of a session. No runner undoes a rotation that it has heard of.
  A coordinator whose key is past its day of grace sends its runners on.
- **Test:** `a_notary_that_joins_a_coordinator_with_old_settings_honours_the_new_key`; `a_coordinator_whose_key_has_had_its_day_of_grace_sends_workers_on`;
  `an_old_roster_undoes_no_rotation_and_a_rotation_undoes_a_thiefs`; `the_roster_goes_back_only_once_every_coordinator_has`.
- **Cost:** New messages in protocol 7, and a roster in each of the leader's summaries. A grid that is put back to a signing key that it had replaced must rotate again, since workers remember the key's end.
