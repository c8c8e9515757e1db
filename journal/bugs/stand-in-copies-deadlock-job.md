# A notary's reboot deadlocks a job that is within its claim

- **Found by** an independent check of the store's room.
- **How it showed:** One notary of three was down during an upload to a well-filled store. The job then waited for ever, while the status showed free room.
- **Cause:** The other two kept the whole input, where the ledger counts two thirds for each. Only results' surplus copies are ever shed.
- **Fix:** A notary [sheds surplus copies](../shedding-surplus-copies.md) of input too, every 30 s and at once when its disk refuses a write. Cached parts go then as well.
- **Test:** `a_stand_in_gives_up_a_part_once_both_owners_have_read_theirs_back`; `a_round_begins_at_once_when_room_is_wanted`; `the_copies_that_stood_in_for_a_notary_go_once_it_is_back`.
  The job that first showed it is now refused at the door, since it lacks 270 kB of the margin that uneven hashing gets. That comes before any acknowledgement, and keeps the parts.
  [With 5% fewer reads, in 128 mappers](../../tests/known-bugs/stand-in-copies-deadlock-job), it still hangs 0.6.0, and now ends.
- **Cost:** Each surplus copy costs a read of every owner's.
