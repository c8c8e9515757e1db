# Python's export could overwrite a file of its own result

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** `result.export("kmers", result.folder / "summary.json")` replaced the summary, and the result no longer verified.
- **Cause:** Nothing compared the target with the folders that were read.
- **Fix:** A target that is one of those results' files, or lies in their `graph`, is refused.
- **Test:** `python/try.py`.
- **Cost:** None.
