# Second runs of mappers wait for deleted input

- **Found by** an independent search for stalls on real processes.
- **How it showed:** A pipeline whose second stage feeds a shuffle, on tight disks, had done 19 mappers of 90 after nine minutes on 0.5.0. On later code it did not show in one run.
- **Cause:** By reading: a twin is placed without a look at its inputs, and does not keep them from being deleted. Yet it counts as work under way, so its stage never seems stalled.
- **Fix:** A twin is placed only if its inputs can be fetched, and ends when that ceases. Twins still count as work under way: one that has its inputs will finish, and free its room.
- **Test:** `a_twin_lasts_only_while_its_input_can_be_fetched`.
- **Cost:** On tight disks, fewer mappers of a later stage have a second holder.
