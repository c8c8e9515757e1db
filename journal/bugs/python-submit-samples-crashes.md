# Python's `submit(samples=...)` made its jobs, and then raised `TypeError`

- **Found by** an independent check of results and their tools.
- **How it showed:** The caller got no id. Also, `query` took one k-mer in `bytes` for a list of numbers.
- **Cause:** The program prints a list for a sheet, and `submit` expected one job.
- **Fix:** It raises `assay.Error` first, and names `submit_samples`. `query` decodes bytes.
- **Test:** `python/try.py`.
- **Cost:** None.
