# A stray quotation mark dropped samples, or gave one the reads of another

- **Found by** an independent check.
- **How it showed.** A note that began with `"` left every later row out of a signed study. Two ditto marks gave a sample the next row's file. The command exited with 0.
- **Cause.** The CSV parser reads on to the next mark, or to the file's end, and never fails.
- **Fix.** Each cell is held against its text. A mark must close, and no later line of a cell may read as a row ([the rule](../every-cell.md)).
- **Test.** `a_quotation_mark_swallows_no_row`
- **Cost.** A note whose second line has as many separators as a row, and is no prose, must be written on one line.
