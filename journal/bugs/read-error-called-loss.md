# A read error that passed was called a loss

- **Found by** an independent check with faulty disks.
- **How it showed:** Reads failed for a time on all hosts. The notaries logged "DATA IS LOST", and a submission was refused.
- **Cause:** A copy that could not be read counted as a corrupt one, and a pack's unread part as empty. And a large copy that failed halfway through its stream gave the error that means that all have failed.
- **Fix:** Each notary counts its failed reads by job. A search of input or results that finds nothing is repeated, and shows a loss only if no count has moved meanwhile, and no pack is partly unread. Other notaries are asked from format 7 on.
  The copy is still passed over and replaced. A stream that fails says only that the store is unavailable.
  Our first version also counted a pack that had gone since it was indexed. `a_store_that_has_gone_away_under_its_notary_is_not_saved_until_it_is_back` then failed in one run of seven, we think for that reason.
  We also had everything wait that needed the file, and an independent check showed that one bad sector under an intermediate output then stopped a job for good. So what can be replaced is treated as if it were lost: outputs, tables, tallies and an import's parts.
  A client is told that its part cannot be read. With files it ends, and a repeat sends the part again. With a pipe it waits.
- **Test:** `an_output_that_no_disk_can_read_is_made_again_though_it_is_not_called_lost`; `what_a_disk_cannot_read_for_a_time_is_not_called_lost`; `one_copy_that_fails_on_its_way_is_no_loss`.
- **Cost:** While a sector of a job's files stays bad, no loss of that job is reported, and what needs the missing file waits, unless that can be replaced. A read error that passes can still end a submission of files, or any submission by a client of 0.7.0. The notaries log that, stay ready, and do not say that all copies are there.
