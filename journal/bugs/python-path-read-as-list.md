# Python read the file `Path("./@x.fq")` as a list

- **Found by** an independent reading of 0.6.0, and then shown by our test.
- **How it showed:** The lines of `x.fq` were taken for names of files.
- **Cause:** `Path` drops the `./`.
- **Fix:** A `Path` always means a file, also if it is called `-`, `job:…` or `dataset:…`. A string means what it does on the command line.
- **Test:** `python/try.py`.
- **Cost:** A program that gave `Path("@list")` must give a string.
