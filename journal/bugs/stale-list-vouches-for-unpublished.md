# The list of a coordinator that had been down made an unpublished result public again

- **Found by** an independent check of [the hiding of results after a restore](unpublished-before-activate-returns.md).
- **How it showed:** One of three coordinators was down during `job unpublish`. The other two lost their disks. After the whole restore the result was public.
- **Cause:** Any one list could vouch for a result. Also, a list that turned up late could outrank the hiding, if it had seen the page edited after the backup.
- **Fix:** Lists vouch only if those of a majority have survived, and `unpublish` returns once a majority has saved its list. So one of the survivors knows. What is hidden outranks every list, until it is published again.
- **Test:** `the_only_list_left_makes_nothing_public_since_its_host_may_have_missed_a_withdrawal`.
- **Cost:** Everything is hidden if most of the disks are lost, or if too few of the rest answer when a host with a new disk asks.
- **Left:** `unpublish` succeeds even if the lists cannot be saved, as on full disks or beside coordinators of 0.8.0. They try again every 2 s.
