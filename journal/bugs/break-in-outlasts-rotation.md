# A thief kept workers and users after the host was replaced

- **Found by** reading the documents' limits.
- **How it showed:** An old invitation still named the replaced coordinator's key, so its thief was shown the invitation. A worker that it sent to coordinators of its own saved that list, and stayed.
  And the host's certificate stayed good for ever.
- **Cause:** A worker believed whichever single coordinator it reached. Nothing could end a certificate.
- **Fix:** Before it joins, and about every hour, a worker asks the coordinators that it trusts for the roster: at first those of its invitation, [later their successors](replaced-hosts-take-workers-back.md). If most agree, it ends a session with anybody else, and takes their roster.
  `assay replace-authority` makes a new authority and new certificates. Users need new tokens after a theft anyway, and get the new `ca.crt` with them.
- **What cannot be fixed:** If most coordinators of an invitation are gone or the thief's, as when it was issued by a grid of one, the thief has every key that the worker knows. Whatever the operator can
  say to that worker, the thief can say too. Only a new invitation helps. Likewise a user who has been sent nothing new cannot tell a stolen certificate from the host's.
- **Mended later:** A thief who spoke while most of the true coordinators were silent [kept the worker](restart-confirms-thief.md).
- **Test:** `an_old_invitation_does_not_lead_to_a_thiefs_grid`; `a_worker_leaves_a_thiefs_grid_that_the_other_coordinators_have_contradicted`;
  `a_new_authority_ends_a_stolen_certificate`.
- **Cost:** One more handshake with each of those coordinators, at a worker's start and every hour. A start takes 5 s longer if most of them are silent.
