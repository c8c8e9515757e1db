# The letters of a FASTA comment were counted as bases

- **Found by** an independent check of clients and connectors.
- **How it showed:** A line `;that` gave a false k-mer, with no warning. A comment between two lines also lost the k-mers across it.
- **Cause:** Every line that was no header was sequence.
- **Fix:** A line that begins with `;` or `#` is skipped, also before the first header. Either letter elsewhere in a sequence is refused, since nothing says where such a comment ends. So is a comment with a `>`: our first version skipped `;>b`, and an independent check found that it joined two records.
- **Test:** `comment_lines_of_fasta_are_not_bases`.
- **Cost:** Such files have another root, that of the clean file.
