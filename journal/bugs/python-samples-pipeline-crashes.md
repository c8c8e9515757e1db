# `submit_samples` with a pipeline made its job, and then raised `TypeError`

- **Found by** an independent check of the clients.
- **How it showed:** The job's id was never returned, and each retry made another.
- **Cause:** A pipeline is one job, and the method expects one for each sample.
- **Fix:** It refuses before it submits, and names the call that works.
- **Test:** [`python/try.py`](../../python/try.py).
- **Cost:** None.
