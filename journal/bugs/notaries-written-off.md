# A notary that restarted beside a dead one stayed unready for ten minutes

- **Found by** an independent check of clients' histories.
- **How it showed:** Two notaries of five had been dead for twelve minutes. A third restarted, and was not ready for as long as any upload or job was unfinished.
- **Cause:** It must hear from every notary that is not written off, and it counted their silence from its own start.
- **Fix:** With its list of copies, a notary names those that it has written off. One that has not heard from them since its start does the same. It still waits for a notary that died less than ten minutes ago, which may hold the only other copy of an upload's part.
- **Test:** `a_notary_that_restarts_beside_one_long_dead_does_not_wait_for_it_again`.
- **Cost:** None.
