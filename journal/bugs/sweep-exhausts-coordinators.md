# A few large sweeps exhausted each leader's memory

- **Found by** an independent check of pipelines.
- **How it showed:** Three sweeps of 4 million tasks took 6.3 GB, and no other job finished.
- **Cause:** That of [wide-jobs-exhaust-coordinators](wide-jobs-exhaust-coordinators.md).
- **Fix:** The same.
- **Test:** The same.
- **Cost:** None of its own.
