# A look-up failed at a page that redirects

- **Found by** an independent check, through a server that redirected it.
- **How it showed:** `result query URL` said "HTTP 307". A grid's own port 80 redirects too, as does any page that has moved since it was cited.
- **Cause:** The client for public pages shared the rule of the one that carries a token, which follows no redirect.
- **Fix:** It follows them, and asks for proofs where it found the receipt.
- **Test:** `a_look_up_follows_a_page_that_has_moved`.
- **Cost:** It reads the system's authorities even for an `http://` address.
