# An open upload's early work kept other uploads' parts from the store

- **Found by** [the search for deadlocks](../room-search.md), in seed 2888 of 3,000 harsher ones.
- **How it showed:** The only notary had run four mappers of an upload that was then left open. Other uploads had been granted their room, and could save no part. They would have gone on after an hour, when an upload that is left loses its early work.
- **Cause:** A write that finds the store full evicts the outputs of later jobs. An upload on which no work has begun has no place in that order, and so evicted nothing.
- **Fix:** Its write evicts the early job that takes most of that notary's disk. It still waits for acknowledged jobs, since those end.
- **Test:** `an_open_uploads_early_work_keeps_no_other_upload_from_the_store`, in the simulator.
- **Cost:** The evicted outputs are made again.
- **Still open,** from reading the code: an upload whose own work has begun evicts neither that nor an earlier upload's. If notaries have run so many of those mappers that too few disks can take a part, it can wait for that hour.
  To evict those too could cost a large job its outputs whenever one notary of many is full.
