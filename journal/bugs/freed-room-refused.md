# A job was refused just after the operator had made room

- **Found by** two tests of full disks, once the notaries' measure had changed.
- **How it showed:** "The store is too full", a moment after another program's file was deleted.
- **Cause:** That refusal is final, and rested on a measure that could be a second old.
- **Fix:** Before it refuses, a coordinator waits four seconds for more room to be logged. A large store is measured seldom, but at once if its free room has doubled.
  Our first fix waited two seconds, and had no such trigger. An independent check of the tests saw that two slow walks would outlast it.
- **Test:** `the_ledger_has_room_whatever_fills_the_disk_that_it_shares_with_the_store`; `a_store_that_is_seldom_measured_is_measured_at_once_when_room_has_been_made`.
- **Cost:** A true refusal comes that much later.
