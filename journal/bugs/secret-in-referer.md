# A redirect took a URL's secret to another server

- **Found by** an independent check of the clients.
- **How it showed:** A mirror on the operator's list was sent the first URL's whole query.
- **Cause:** The HTTP library sets `Referer` on redirects.
- **Fix:** That is switched off.
- **Test:** `a_redirect_takes_no_secret_with_it`
- **Cost:** None.
