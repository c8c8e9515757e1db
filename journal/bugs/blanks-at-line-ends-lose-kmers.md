# Blanks at the ends of lines lost k-mers

**Symptom.** FASTA wrapped at 70 letters lost 43% of its 31-mers, in silence, if its lines ended in a space or in CR CR LF. A file with CR alone for line ends was taken for one header.

**Cause.** The parser removed one CR before LF. Any other blank passed for a letter that is no base, and broke the sequence. The warning about skipped k-mers needs a loss of half.

**Fix.** One rule for every line of FASTA and FASTQ, in the one parser that jobs, imports, pipelines and `reference` share: spaces, tabs and CRs at a line's end are left out, and a CR anywhere else is refused.
Blanks that end a buffer wait for the next one (`text/blanks.rs`). A space within a sequence still breaks it, as in KMC and Jellyfish, and now draws a warning.

Taking a lone CR for a line end was rejected: a CR that strayed into a header would turn the rest of that header into sequence.

**Tests.** `crates/core/program/tests/line_ends.rs`, with buffers of 1 to 98 bytes.
