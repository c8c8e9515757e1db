# Without checksums, two unrelated queries hid one object

- **Found by** an independent check of [an earlier fix](two-urls-pass-without-checksums.md).
- **How it showed:** `URL?x=1 URL?y=1` doubled every count.
- **Cause:** Two queries were taken for one only if one had all of the other's parameters.
- **Fix:** With one known version, only two values of one parameter tell them apart. Equal versions alone cannot decide, since servers make them of sizes and times, which mates share.
- **Test:** `two_spellings_of_a_url_are_told_from_two_files`.
- **Cost:** With no version, `get?run=A&mate=2` cannot be told from `get?run=A&download=1`. Beside `get?run=A` of the same size it stays refused, as the documents now say.
