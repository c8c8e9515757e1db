# A forced recovery that did nothing stayed armed, and later lost a finalized job

- **Found by** an independent check of the operator's tools.
- **How it showed:** `cluster recover` was run on one coordinator of three, and printed "forced". When a second was started on an empty disk, the two went on without the third, which had the only copy.
- **Cause:** A force was a flag that lasted until its member was active, and let any later set of members go on.
- **Fix:** The member first asks who answers, and refuses unless they can elect. The force names just those members' processes, and is withdrawn when the request ends.
- **Test:** `a_force_on_too_few_is_refused_and_does_not_fire_later`; `a_force_is_void_once_one_of_its_members_has_restarted`; `a_force_ends_with_its_call`; `a_force_loses_nothing_whatever_happens_to_the_disks_after_it`.
- **Cost:** The command waits for the election to begin, and fails on a grid that needs no force.
