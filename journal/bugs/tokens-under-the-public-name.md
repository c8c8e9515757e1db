# Whoever took over the public page's domain got users' tokens

- **Found by** reading the documents' limits.
- **How it showed:** Port 443 served the dashboard and the whole API under a public certificate, which whoever has the domain can get too.
- **Cause:** Both ports had the same routes.
- **Fix:** The public name serves no dashboard, and refuses every request with a token, saying where to go. So nobody's settings or bookmarks lead a token there. `accept_tokens` in `[website]` brings the old way back.
- **Test:** `three_hosts_share_a_public_certificate_that_is_renewed_and_outlives_restarts_and_a_lost_disk`.
- **Cost:** By default the dashboard is only at the clients' port.
