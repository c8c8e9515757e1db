# A URL with a user and password was refused, with false advice

- **Found by** an independent check of the clients.
- **How it showed:** It was said to be on no allowed site.
- **Cause:** Its text was compared with the allowed one's.
- **Fix:** Origins and paths are compared. A path that is refused for its escapes is told so.
- **Test:** `no_spelling_of_a_url_leaves_the_allowed_folder`
- **Cost:** None.
