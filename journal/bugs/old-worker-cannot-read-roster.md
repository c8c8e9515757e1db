# A worker of 0.3.0 could not find a grid whose coordinators had changed

- **Found by** an independent check of the fix of [restart-confirms-thief](restart-confirms-thief.md), which caused it.
- **How it showed:** After an upgrade and a `replace-host`, the worker never reached a coordinator, so it was never told to update.
- **Cause:** The roster had gained a field, and is also served outside any session, where no protocol has been agreed on.
- **Fix:** `/roster` keeps the layout of 0.3.0, and the whole roster has a new path. Nothing else reaches such a worker before it is told that it is too old.
- **Test:** `a_worker_of_0_3_0_can_read_the_roster_at_the_permanent_address`.
- **Cost:** One more route.
