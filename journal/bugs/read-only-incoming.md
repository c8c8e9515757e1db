# A notary did not start if a store in `incoming` was on a disk that it could not write to

- **Found by** an independent check of the operator's tools.
- **How it showed:** `incoming`, or a store in it, was a link to another disk, as the runbook offers. The service's unit makes other disks read-only, and the notary exited at every start. Nothing was lost.
- **Cause:** A store that was to be copied was opened like the notary's own, which syncs its packs and removes what a crash has left.
- **Fix:** It is only read. The unit also lets the notary write to `incoming`, so that it can delete what it has copied. That has not been tried under real systemd.
- **Test:** `read_only_incoming` in [folders.sh](../../crates/nodes/assay/tests/hosts/folders.sh), as root.
- **Cost:** None.
