# No notary started while a bucket for imports was down

- **Found by** an independent check of the clients.
- **How it showed:** After a restart no job ran and no result could be fetched, though none used that bucket.
- **Cause:** A notary listed each such bucket at its start, and exited if that failed.
- **Fix:** It asks nothing of them until an import does.
- **Test:** `a_notary_starts_while_a_bucket_for_imports_refuses_it`
- **Cost:** A wrong key for such a bucket shows only at the first import.
