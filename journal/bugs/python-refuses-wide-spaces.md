# Python refused many files whose names have a wide space

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** 600 names with U+00A0 were refused.
- **Cause:** [The list of names](python-many-files.md) took only printable letters.
- **Fix:** It refuses only what a line cannot hold.
- **Test:** `python/try.py`.
- **Cost:** None.
