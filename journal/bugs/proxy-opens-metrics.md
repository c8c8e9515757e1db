# A proxy on a host opened its metrics to everybody

- **Found by** reading the documents' limits.
- **How it showed:** A request from the node's own host needed no token, and a proxy that adds no header looks just like that.
- **Cause:** [The first fix](metrics-need-no-token.md) trusted the host.
- **Fix:** The host needs the token too, unless the node has only loopback addresses, as in a grid for a trial.
- **Test:** `a_proxy_that_adds_no_header_does_not_open_the_metrics_of_its_host`.
- **Cost:** A scraper on the host needs the token. A notary with settings from 0.3.0 shows no metrics until `assay reconfigure`.
