# A URL's password with `/` or `#` was shown in an error

- **Found by** an independent check of the clients.
- **How it showed:** The submitter's own error had it, or its start.
- **Cause:** Those letters end the part of a URL in which a password is looked for.
- **Fix:** The client refuses a malformed URL that has an `@`, without naming it, and says how to escape the password.
- **Test:** `a_password_that_is_not_escaped_is_refused_unshown`.
- **Cost:** None. `https://ann:123/x@host/` is a legal URL of the host `ann`, so a password with only digits before its `/` is still shown. So is the end of one that also has a bare `@`.
