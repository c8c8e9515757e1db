# The torture gave up on a cut that had held

- **Found by** `lab torture --seed 9601 --scenarios`, after 690 s of faults. It had happened once before, with one packet.
- **How it showed:** "A cut of the network did not hold: it dropped 2230 packets, and 4 passed", and the run had no verdict. Any test that cuts could have failed so.
- **Cause:** The rules that drop, and the witness that counts what gets past them, were two hooks. A packet could pass the first just before the table came into force, and reach the second just after.
  Our first guesses were a reused port and a connection that had lost its mark. A flood told: 27 of 367 cuts with two hooks counted one to three packets, and none of 367 with one.
- **Fix:** The witness's chain jumps to the other, so a packet meets both or neither. One packet that passes a total cut still ends the run.
- **Test:** `a_packet_that_is_on_its_way_as_a_cut_begins_is_not_taken_for_a_leak`, which failed three times of three without the fix.
- **Cost:** None.
