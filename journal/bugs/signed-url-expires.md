# An import failed when its URL's signature expired, and could not be resumed with a new one

- **Found by** an independent check of the fixes for input.
- **How it showed:** Every byte had arrived, the last look at the file got a 403, and the key refused the new URL.
- **Cause:** [That look](archive-file-rewritten.md) was new, and the whole URL was part of the request's fingerprint.
- **Fix:** A denial of only that look is a warning. Parameters with the usual names of signatures and their times are left out of the fingerprint.
- **Test:** `an_import_outlasts_its_signature_and_is_resumed_with_a_new_one`.
- **Cost:** A file that is overwritten in place while its signature expires drew only that warning, [until that was mended](changed-while-signature-expires.md). An import of signed URLs that 0.3.0 began needs a new key.
