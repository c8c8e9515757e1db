# `cluster activate` stopped a coordinator whose disk was full

- **Found by** an independent check of the core, during an upgrade from 0.5.0.
- **How it showed:** "a part of the coordinator has stopped", and the process exited. Nothing was lost.
- **Cause:** The task that raises the folder's `FORMAT` file ended at its first failed write, and any task that ends stops the node. When we made the log, the votes and the snapshots wait for room, we had looked only inside the `raft` crate.
- **Fix:** It tries until the disk takes the file. A stamp that lags is safe. The coordinator's other two writers, of backups and of revocations, did so already.
- **Test:** `a_stamp_that_the_disk_refuses_is_written_once_it_can_be`.
- **Cost:** None.
