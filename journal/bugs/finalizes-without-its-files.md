# A job was finalized although some of its files were gone, and its input was then deleted

- **Found by** an independent check of the store.
- **How it showed:** After a restore of five hosts, or one rotten byte on a grid of one, `job wait` succeeded and `job fetch` said "DATA IS LOST".
- **Cause:** The notary that listed the result believed the ledger, which knew only that each file had once been stored.
- **Fix:** It first counts every file's copies (`store/holdings`), and saves again those that have too few. For those that have none it reports `Lost`, and the ledger has their tasks sealed and stored again (`ledger/work/loss`). Packs are read afresh for this, and so is every file on a grid's only disk. Elsewhere a large file counts if its length is right.
- **Test:** `shards_that_no_notary_has_are_made_again_before_the_job_is_finalized`, `a_shard_that_rots_on_the_only_notary_is_made_again`, `a_results_files_are_counted_by_their_good_copies`.
- **Cost:** Finalizing waits for a quorum of notaries to list the result. A grid of one host reads the whole result once more. Two new findings in format 3.
