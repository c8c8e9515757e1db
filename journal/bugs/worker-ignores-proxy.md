# A worker behind a proxy blamed the grid

- **Found by** an independent check from an office's network.
- **How it showed:** The client worked, and the worker said that the grid was down or the invitation out of date.
- **Cause:** Nodes' connections never used a proxy.
- **Fix:** [Workers dial through it too](../proxies.md), and say why that fails.
- **Test:** `a_volunteer_works_through_an_offices_proxy_or_is_told_what_is_wrong_with_it`.
- **Cost:** A PC with both a proxy and a direct line may begin two handshakes for one connection.
