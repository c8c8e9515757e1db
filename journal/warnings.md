# No warning stands where a count may be wrong

- **Problem.** Scripts and workflows do not read warnings, and a receipt does not have them. Several wrong results of 0.9.0 came with one.
- **Decision.** A warning that means that a count may be wrong, partial or unchecked is a refusal, with one flag that settles it. This page has the warnings of reading and submitting an input.
- **Status.** Current: [`client/input/doubts`](../crates/nodes/client/src/input/doubts.rs), [`program/observed`](../crates/core/program/src/observed.rs).

A notary may be the reader, and knows no flags. So a reader reports a doubt with the file's summary, and the client refuses once all is read. The doubt is also printed as soon as it arises, and the saved parts are kept for a repeat with the flag.
The other option was to send each flag to the notaries, and refuse at once. That saves an upload that is not watched, but makes the flags part of a task's identity, so that the repeat would download everything again.

| Warning of 0.9.0 | Verdict |
|---|---|
| Sequences have spaces or tabs | **Refused** without `--as-is`. The k-mers across them are lost, and reports look so. |
| Under half of the letters are bases, or half of the k-mers are skipped | **Refused** without `--as-is` if over 1 letter in 1,000 is none of IUPAC's, `X` or `.`, as in RNA, protein or an alignment. If unknown bases are the cause, the count is right, and it stays a remark. |
| A pipeline cuts FASTA or FASTQ by lines | **Refused** without `--as-is`. A kernel would see parts of records. |
| Two files have the same contents | **Refused** without `--allow-repeats`. |
| A file was not compared with the sheet's checksum | Gone: it is compared, or the command fails. |
| FASTA has no last line end | Stays. Editors and many programs write such files, so refusing them would refuse honest input. A cut there is [one that cannot be seen](evidence-of-cuts.md#where-no-fix-can-exist). |
| Members of an archive were left out | Stays. Their names and their contents both say that they are no reads. |
| `--min-quality` skips most k-mers, or FASTA has no qualities for it | Stays. The count is what was asked for. |
| A file yields no k-mer | Stays. Its reads are shorter than k, or unknown. |
| The input may not fit the quota or the store, or is read first for its size | Stays. The upload is refused if it does not fit. |
| Scratch space is short, or an upload was begun with another grouping | Stays. It costs bytes, and no read. |
| An import waits for its server | Stays. It costs time. |
| Few workers take a pipeline's tasks, or few accounts are online | Stays. It costs time, or notaries' work. |
| `pipeline check` reached no test of a seal, or the seal refuses a short part | Stays. That command makes no result. |
| `job wait` reports absent notaries, a missing program or lost data | Stays. The job does not finalize meanwhile. |
