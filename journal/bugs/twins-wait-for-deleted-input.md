# Second runs of mappers wait for deleted input

- **Found by** an independent search for stalls on real processes.
- **How it showed:** A pipeline whose second stage feeds a shuffle, on tight disks, had done 19 mappers of 90 after nine minutes on 0.5.0. On later code it did not show in one run.
- **Cause:** By reading: a twin is placed without a look at its inputs, and does not keep them from being deleted. Yet it counts as work under way, so its stage never seems stalled.
- **Fix:** **Open.** None has been built. A twin should last only while its inputs can be fetched.
- **Test:** [`twins-wait-for-deleted-input`](../../tests/known-bugs/twins-wait-for-deleted-input), which is expected to fail.
