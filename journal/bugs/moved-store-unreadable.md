# `reconfigure` offered to move the store to a bucket, where it could not be read

- **Found by** an independent check of the operator's tools.
- **How it showed:** Its refusal said to go on if "you have moved them". A store that was copied file by file was then called lost.
- **Cause:** A disk keeps small objects in packs, and a bucket reads none.
- **Fix:** Only a move from one bucket to another is offered. Between disks and a bucket, the refusal says that no copy can be read.
- **Test:** `edits_that_would_lock_volunteers_out_are_refused`.
- **Cost:** None. There is still no way to move a store between disks and a bucket.
