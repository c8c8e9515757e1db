# A side input that was slow to come failed with "operation interrupted"

- **Found by** an independent check of the clients.
- **How it showed:** A bzip2 reference failed four times in five on a busy machine.
- **Cause:** The thread that reads ahead interrupts its reader every 100 ms, and one call did not try again.
- **Fix:** That call is gone.
- **Test:** `a_side_input_that_is_slow_to_come_is_waited_for`.
- **Cost:** None.
