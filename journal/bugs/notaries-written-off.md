# A notary that restarted beside a dead one stayed unready for ten minutes

- **Found by** an independent check of clients' histories.
- **How it showed:** Two notaries of five had been dead for twelve minutes. A third restarted, and was not ready for as long as any upload or job was unfinished.
- **Cause:** It must hear from every notary that is not written off, and it counted their silence from its own start.
- **Fix:** With its list of copies, a notary names those that it has written off. One that has not heard from them since its start does the same. Only a notary on a new disk waits for one that died less than ten minutes ago, which may hold the only other copy of an upload's part. One on its own disk is ready, and confirms no copies until all have answered.
- **Test:** `a_notary_that_restarts_beside_one_long_dead_does_not_wait_for_it_again`; `one_that_restarts_on_its_own_disk_beside_a_dead_one_is_ready_and_confirms_nothing`.
- **Cost:** None.
