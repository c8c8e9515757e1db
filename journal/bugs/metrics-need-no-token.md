# Strangers could read the metrics

- **Found by** reading the documents' limits.
- **How it showed:** A coordinator and a notary each answered `/metrics` with no token, at the port that clients use. So did a notary's `/v1/traffic`.
- **Cause:** The routes had no check.
- **Fix:** From another host, or through a proxy that says so, they take the token in the operator's `metrics.token`. It opens nothing else, and each node checks it alone, so a grid can be watched while it is down.
- **Test:** `another_host_needs_a_token_to_read_the_metrics`.
- **Cost:** Prometheus needs that file, and the new one after a new root token. A grid from 0.3.0 gets it from `assay reconfigure`.
