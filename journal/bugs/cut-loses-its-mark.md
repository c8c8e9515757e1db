# A cut of the torture let one packet through

- **Found by** `a_packet_that_is_on_its_way_as_a_cut_begins_is_not_taken_for_a_leak`, which failed once in a full run.
- **How it showed:** "A cut of the network did not hold: it dropped 3228 packets, and 1 passed". A torture that met it would have ended with no verdict.
- **Cause:** The witness was right. A cut knows a connection's two ends by the two halves of its mark, and every packet wrote its sender's half again. The kernel reads and writes the whole mark, and not atomically.
  So a packet that left on one core could wipe the receiver's half, just after another core had first written it and before that core tested it.
  That takes several threads on a connection whose receiver has no mark yet, so only the first of the test's 60 cuts could show it.
  Cut down to that one, the test failed in the same way in 2 of 1,000 runs on a busy machine, and in none of 1,000 with the fix. With 20,000 new connections under one cut, 8 runs of 10 let 2 to 57 packets through.
- **Fix:** A half is written only if it differs. The witness is unchanged, and one packet that passes a total cut still ends the run.
- **Test:** `a_cut_holds_while_several_threads_send_a_connections_first_packets`, with 50,000 connections. It passed 20 times of 20 with the fix, on a busy machine.
- **Cost:** None.
