# Python's `Job.dataset` gave a dataset that was deleted

- **Found by** an independent check of the clients in 0.6.0.
- **How it showed:** It was not `None` after `delete()`.
- **Cause:** It ignored the status's `dataset_deleted`.
- **Fix:** It reads that field.
- **Test:** `python/try.py`.
- **Cost:** None.
