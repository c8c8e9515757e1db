# With `http_proxy` set, the demo hung and sent its token to the proxy

- **Found by** an independent check.
- **Cause:** each HTTP client was built by itself, with the library's defaults, which send even loopback to a proxy.
- **Fix:** all begin with `assay_web_client::builder`. Loopback and link-local addresses are never proxied. A request with a token or a signature is proxied only inside TLS.
  The same crate gives each client a name, and reads `Retry-After`, which the client, the store, the updater and ACME orders had ignored.
- **Test:** `no_spelling_of_a_proxy_is_used_for_this_machine`; `a_distant_grid_is_reached_through_a_tunnel_that_shows_no_token`; `the_client_says_who_it_is_and_waits_as_long_as_it_is_asked_to`.
- **Cost:** a grid or a private bucket with a plain `http://` address cannot be reached through a proxy.
