# A read error that passed was called a loss

- **Found by** an independent check with faulty disks.
- **How it showed:** Reads failed for a time on all hosts. The notaries logged "DATA IS LOST", and a submission was refused.
- **Cause:** A copy that could not be read counted as a corrupt one, and a pack's unread part as empty. And a large copy that failed halfway through its stream gave the error that means that all have failed.
- **Fix:** Each notary counts its failed reads by job. A search of input or results that finds nothing is repeated, and shows a loss only if no count has moved meanwhile, and no pack is partly unread. Other notaries are asked from format 7 on.
  The copy is still passed over and replaced. A stream that fails says only that the store is unavailable.
  Our first version also counted a pack that had gone since it was indexed. `a_store_that_has_gone_away_under_its_notary_is_not_saved_until_it_is_back` then failed in one run of seven, we think for that reason.
- **Test:** `what_a_disk_cannot_read_for_a_time_is_not_called_lost`; `one_copy_that_fails_on_its_way_is_no_loss`.
- **Cost:** While a sector of a job's files stays bad, no loss of that job is reported, and what needs the missing file waits. The notaries log that, stay ready, and do not say that all copies are there.
