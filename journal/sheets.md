# Sheets as other tools write them

- **Problem.** A review of a metagenomics study could use no sheet that it had. That of nf-core/fetchngs was refused for `fastq_ftp`, with the advice to call that `mate`, which would have counted each read twice.
  nf-core/mag's had no column that we knew. Any sample of two runs was refused, since its rows differ in `run_accession`.
- **Decision.** One table of known columns ([`sheet/columns`](../crates/programs/sandbox/src/samples/sheet/columns.rs)). Rows are compared only in the columns that a pipeline reads. A stated checksum is compared in the reading that already gives the SHA-256.
- **Status.** Current, as amended by [the rule for every cell](every-cell.md). The columns come from the tools' documents and from sheets in public repositories. No test has reached ENA itself.

## Columns

| Choice | Why not the other |
|---|---|
| Known names | Reading every column that names FASTQ needs no table. But fetchngs names each file four times, and ENA's `run_alias` is often a file's name. |
| `fastq_ftp` is read only if the sheet has no column of its own files | Falling back row by row would start a download for a cell that was left empty by mistake. |
| `fasta` and `bam` are read only in a row with no other file | taxprofiler's `fasta` holds reads, and nanoseq's a reference. A sheet with nothing but such a column is a legal input of a pipeline that reads no files, so there it stays a field. |
| An ENA run is a sample | `sample_accession` may join a shotgun run with an amplicon run, and a report has only the columns that its user ticked. Counts can be added later, but not taken apart. |
| `R1` and `R2` are known only as a pair | `R2` beside `fastq_1` may be anything, and is still refused. |
| Long reads count | Passing them over would leave reads out in silence. |

## Checksums

| Option | Verdict |
|---|---|
| Read each file once beforehand | It refuses before any upload, but doubles a download, and cannot serve a pipe. |
| Put an MD5 into each file's summary, and compare at the end | The summary is stored and signed, so that is a new format for a value that nobody needs later. |
| **Wrap the file's reader, and fail in place of its end** | The client, the notaries and `reference` share it. A wrong file is then malformed like any other, and leaves no job. |

A local file that is read in slices is already read once more for its SHA-256, and is checked there. An import with a checksum is not divided, since MD5 cannot be.
A notary of 0.8.0 would ignore the request's new field, so the client refuses such an import until format 8 is active. A checksum beside a list, a pattern or a folder is refused, since no file would be held to it.
