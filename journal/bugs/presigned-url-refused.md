# No presigned S3 URL could be imported

- **Found by** an independent check of the clients.
- **How it showed:** The user was told "403 Forbidden" for a URL that `curl` downloads.
- **Cause:** A file was looked up with HEAD, which a signature for GET does not cover. Our tests' servers ignored the method.
- **Fix:** If HEAD is refused, the first byte is asked for instead.
- **Test:** `a_url_that_is_signed_only_for_get_is_imported`
- **Cost:** One more request for each such file.
