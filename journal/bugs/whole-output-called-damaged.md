# A notary logged damage to its disk when a table was sealed again

- **Found by** an independent check of restores and upgrades.
- **How it showed:** After the upgrade from 0.3.0, a notary warned "an output is damaged on disk" for 78 of 100 tables. Nothing was damaged.
- **Cause:** A notary keeps a proven table without its witness. If that is wanted again, it gives the table up, as it does a damaged one, and it said the same of both.
- **Fix:** It says which it is, and warns only of damage.
- **Test:** `a_table_that_is_sealed_again_is_not_called_damaged`.
- **Cost:** None.
