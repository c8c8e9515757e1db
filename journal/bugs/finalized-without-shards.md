# After a restore, a job was finalized without its shards, or stalled

- **Found by** an independent check of the operator's tools.
- **How it showed:** Shards that were stored between two hosts' backups were on no disk, and the job was finalized all the same. If tallies or piece tables were missing instead, it stalled.
- **Cause:** As in [finalizes-without-its-files](finalizes-without-its-files.md). Nothing could tell the ledger that something stored was gone.
- **Fix:** The same. A seal that finds its producer's tallies or pieces gone reports that producer as lost too. For tables, see [j2-lost-piece-tables](j2-lost-piece-tables.md).
- **Test:** `shards_that_no_notary_has_are_made_again_before_the_job_is_finalized`, `lost_tallies_and_piece_tables_are_made_again`.
  [Its script](../../tests/known-bugs/finalized-without-shards) is run by hand, since its set-up must stop a job in mid-result.
- **Cost:** None beyond that one's.
