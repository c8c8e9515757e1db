# One object passed in two samples under two URLs

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** One sample had `s3://lab/a.fq`, and another the same object by HTTP. Both were counted.
- **Cause:** A single job tells such URLs by their checksums. A sheet's first job is acknowledged before the second's files are read.
- **Fix:** Before anything is submitted, two URLs are refused if they differ only as those of one object do, and have one size and version.
- **Test:** `two_samples_cannot_have_one_object_under_two_spellings`; `two_spellings_of_a_url_are_told_from_two_files`.
- **Cost:** Two files of one path and size, on servers that give no version, need `--allow-repeats`.
