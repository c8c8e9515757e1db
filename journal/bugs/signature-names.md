# A parameter that is named like a signature's is taken for one

- **Found by** an independent check of the fix for [other-url-same-key](other-url-same-key.md).
- **How it showed:** Under one key, `?st=258` got the job of `?st=131`, whose file had the same size and ETag. A fresh signature of OpenStack Swift was refused.
- **Cause:** The names are left out whether or not the URL is signed, and Swift's are not among them.
- **Fix:** Parameters are left out only where all the marks of one scheme are there, as `sig` and `sv` for Azure.
- **Test:** `a_name_that_a_signature_also_has_names_the_file_where_there_is_no_such_signature`, `only_a_signature_is_left_out_of_what_names_a_file`
- **Cost:** A URL that is signed in an unknown way, as by a bare `sig=`, needs a new key with each signature.
