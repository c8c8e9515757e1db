# A job was refused just after the operator had made room

- **Found by** two tests of full disks, once the notaries' measure had changed.
- **How it showed:** "The store is too full", a moment after another program's file was deleted.
- **Cause:** That refusal is final, and rested on a measure that could be a second old.
- **Fix:** Before it refuses, a coordinator waits two seconds for more room to be logged.
- **Test:** `the_ledger_has_room_whatever_fills_the_disk_that_it_shares_with_the_store`.
- **Cost:** A true refusal comes that much later. A very large store is measured less often than that.
