# `remove-drained` told the operator to wipe disks while data was lost

- **Found by** an independent check of the store.
- **How it showed:** By reading the code: it went by `all_copies`, which speaks only of the objects that are not lost.
- **Cause:** The count of jobs with lost data was not looked at.
- **Fix:** It refuses until those jobs are restored or deleted.
- **Test:** `a_drain_does_not_end_while_data_is_lost`.
- **Cost:** None.
