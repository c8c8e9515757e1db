# The search box joined labelled k-mers into one sequence

- **Found by** an independent check of 0.8.0.
- **How it showed:** Two lines, each a name and a k-mer, gave one row, for k-mers that nobody had asked for.
- **Cause:** Any text without a header was one sequence, unless most of its words were k-mers.
- **Fix:** Text is one sequence only if all its words are bases, and it is no table. Otherwise each line is a row, and a line with nothing to look up is refused.
- **Test:** `labels_name_their_sequences_and_never_join_them`.
- **Cost:** A sequence in groups, with a label on the same line, needs a `>name` line.
