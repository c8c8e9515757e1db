# A message showed the password of a mistyped URL

- **Found by** an independent reading of 0.6.0.
- **How it showed:** `https:/ann:secret@host/a.fq`, which Python's `Path` makes of a URL, was echoed as a missing file. `https://ann:12/secret@host/` is a valid URL of the host `ann`, and was echoed as a site that is not allowed.
- **Cause:** Only a URL with a well-spelt scheme, which did not parse, was kept out of messages.
- **Fix:** A refusal shows no name that has a colon before an `@`, unless it is plain where the password ends.
- **Test:** `a_refused_name_has_no_password_however_it_was_mistyped`.
- **Cost:** A missing file with such a name is not named either.
