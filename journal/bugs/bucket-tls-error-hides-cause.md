# A bucket's bad certificate was reported as an outage with no cause

- **Found by** an independent check of the connectors.
- **How it showed:** An import from a bucket with a self-signed certificate said only "error sending request".
- **Cause:** `object_store`'s error was printed without its sources.
- **Fix:** The last of them is added.
- **Test:** `a_buckets_failure_names_its_last_cause`
- **Cost:** None.
