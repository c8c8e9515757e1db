# A restore lost results that were in the bucket's copy

- **Found by** an independent check of the operator's tools.
- **How it showed:** The runbook had the bucket copied back before the hosts were stopped. The notaries erased those objects again, as their ledger told them to.
- **Cause:** The tools did not copy a bucket, so the operator had to, and the runbook's order was wrong.
- **Fix:** `backup-host` saves the bucket, as a store in the notary's folder `incoming`. The restored notary copies what the bucket lacks before it serves. For a bucket that is copied by hand, the runbook stops the hosts first.
- **Test:** `a_store_moves_to_a_bucket_whose_backup_brings_back_what_was_deleted_since`.
- **Cost:** One host's file is as large as the bucket, and needs as much disk to unpack. Its objects are read one at a time.
