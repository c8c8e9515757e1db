# Any path with "/out" in it let a command give all records to the first sample

- **Found by** an independent check of the fix of [wrong-sample-after-fan-in](wrong-sample-after-fan-in.md).
- **How it showed:** With its module in `build/out/`, a command before an all-to-all edge was accepted, and every sample's records were finalized in the first sample's file.
- **Cause:** A command passed for one that chooses its outputs if any of its words contained "/out", the module's path included.
- **Fix:** An argument must have a path that begins with the folder `/out`, and is not the standard output's. What the program then writes there is its own affair.
- **Test:** `only_a_path_that_begins_with_out_shows_that_a_command_chooses_its_outputs`.
- **Cost:** None.
