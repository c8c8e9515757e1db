# A FASTA comment swallowed the next record's header

- **Found by** an independent attack on the fixes for 0.6.0.
- **How it showed:** `# end>b` joined two records, and made 30 false k-mers.
- **Cause:** [Comments](fasta-comments-read-as-bases.md) were skipped whatever they held.
- **Fix:** A header within a comment is refused.
- **Test:** `comment_lines_of_fasta_are_not_bases`.
- **Cost:** None.
