# A restore skipped a job's folder that was a link in a linked store

- **Found by** an independent reading of the code, and then shown by our test.
- **How it showed:** The link stayed, and the saved files of that job were dropped without a word.
- **Cause:** Every link stayed in place, as `store` and `incoming` must.
- **Fix:** A link among a store's own files is set aside with them. Its target is left alone.
- **Test:** `a_jobs_folder_that_is_a_link_in_a_linked_store_is_replaced`.
- **Cost:** That job's files come back on the store's own disk. By reading, a job's folder on which a disk is mounted is still skipped.
