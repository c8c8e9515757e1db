# An `http://` archive was never reached through the proxy

- **Found by** an independent check of the clients and connectors.
- **How it showed:** On hosts whose only way out is a proxy, the import failed with "Connection refused".
- **Cause:** Archives used the client for requests that carry secrets, which sends plain HTTP directly.
- **Fix:** Only a URL with a query, a user or a password uses that client. Those are promised to reach nobody but their server.
- **Test:** `a_plain_archive_is_reached_through_the_proxy`; `a_query_a_user_or_a_password_is_kept_from_proxies`
- **Cost:** Behind a proxy, such a URL still needs `https://`.
