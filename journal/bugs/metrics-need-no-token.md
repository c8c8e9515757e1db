# Strangers could read the metrics

- **Found by** reading the documents' limits.
- **How it showed:** A coordinator and a notary each answered `/metrics` with no token, at the port that clients use. So did a notary's `/v1/traffic`.
- **Cause:** The routes had no check.
- **Fix:** From another host, or through a proxy that says so, they take the token in the operator's `metrics.token`. It opens nothing else, and each node checks it alone, so a grid can be watched while it is down.
- **What stayed, [until 0.7.0](proxy-opens-metrics.md):** The node's own host needs no token. So the old script, which asked from there, still gets the metrics, and was deleted for that reason. So would a stranger behind a proxy on that host that adds no
  `Forwarded`, `X-Forwarded-For`, `X-Real-IP` or `Via` header, as nginx by default, or any TCP forwarder. A node cannot tell such a request from a local one. It could ask everybody for the token, but a notary
  with settings from 0.3.0 has none to check, so the upgrade would blind the monitoring just when it is needed. And assay installs no proxy and needs none. The metrics hold no token or data of a job.
  The operator's guide says what a proxy must do.
- **Test:** `another_host_needs_a_token_to_read_the_metrics`.
- **Cost:** Prometheus needs that file, and the new one after a new root token. A grid from 0.3.0 gets it from `assay reconfigure`.
