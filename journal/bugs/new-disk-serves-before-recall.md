# A host with a new disk briefly served a withdrawn result after a whole restore

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** A stranger who polled that host got the receipt of an unpublished result, and then 404. In our own run of its script, a revoked token read a job there too.
- **Cause:** That host has no list, so it does not wait until the others have logged theirs.
- **Fix:** In a restored grid that is not yet confirmed, each coordinator [fetches the lists that the others have yet to log](../revocations.md#a-coordinator-with-no-list), and logs them itself before it answers. Until then it does not tell notaries what is revoked either.
  By reading, a revoked operator's token could make a new token in that moment, which would have stayed valid. The same check refuses that request.
  At first a restored grid with no majority blamed the revocations for its 503. An independent check found that, and the missing majority is now named first.
- **Test:** `after_a_restore_a_coordinator_with_no_list_logs_a_slower_ones_and_waits_for_no_dead_one`. [`new-disk-serves-before-recall`](../../tests/known-bugs/new-disk-serves-before-recall) must hold, also with `--earlier-format`. `restored-grid-upgrades-host-by-host` shows that nobody waits for a host of 0.7.0.
- **Cost:** Until `assay cluster confirm`, a coordinator that starts beside a silent one answers 2 s later.
