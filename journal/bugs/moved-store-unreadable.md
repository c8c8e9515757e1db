# `reconfigure` offered to move the store to a bucket, where it could not be read

- **Found by** an independent check of the operator's tools.
- **How it showed:** Its refusal said to go on if "you have moved them". A store that was copied file by file was then called lost.
- **Cause:** A disk keeps small objects in packs, and a bucket reads none.
- **Fix:** Only a move from one bucket to another is offered. Between disks and a bucket, the refusal says that no plain copy can be read, and names the runbook's steps: a notary [takes in](restore-after-shrinking.md) the old store.
- **Test:** `edits_that_would_lock_volunteers_out_are_refused`; `a_store_moves_to_a_bucket_whose_backup_brings_back_what_was_deleted_since`.
- **Cost:** None.
