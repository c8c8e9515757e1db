# `examples/screen` refused reads whose last part was short

- **Found by** an independent check of clients and connectors.
- **How it showed:** With a reference of 250,000 sequences, 19,400 reads were counted, and 19,600 refused by the seal.
- **Cause:** The seal copied every name and tallied every row, and a short part has little fuel.
- **Fix:** It counts line ends, and skips rows of 0.
- **Test:** `the_screening_example_gives_pythons_counts_with_liars_in_each_stage_and_no_audits`, with one read and 400,000 names.
- **Cost:** None. Counting still takes fuel for each byte of the names, so some millions of sequences would meet the limit again.
