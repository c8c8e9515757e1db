# A client with a new token forgot the hosts that it had learned

- **Found by** an independent check of the operator's tools.
- **How it showed:** The hosts in a scientist's settings were retired, and her client had followed the grid. With a new token it said that the grid was unavailable.
- **Cause:** The file of learned hosts was named after the URLs and the token.
- **Fix:** Over TLS it is named after the URLs and the certificate authority. The file of release 0.3.0 is taken over.
- **Test:** `a_client_with_a_new_token_knows_the_hosts_that_it_learned_over_tls`.
- **Cost:** None. Without TLS the token still names the file, so that it is not sent to the hosts of an earlier grid.
