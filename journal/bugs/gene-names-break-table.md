# A quotation mark in a name broke a table

- **Found by** an independent check.
- **How it showed.** `result query --fasta` printed `aph(3")-Ib` bare, so pandas lost rows. Python gave the sample `core 6"` its name in TSV's quoting.
- **Cause.** Only samples' names were quoted, and Python did not unquote them.
- **Fix.** All names are quoted alike, and Python reads them with `csv`.
- **Test.** `offline.rs`, beside the sequences that cannot be looked up, and `python/try.py`
- **Cost.** None.
