# Knowing a repeated file by its records

## The problem

Release 0.8.0 had five ways to find a repeat: checksums, a staged comparison of local files once unpacked, hashes of pipes, names such as `a.fq` and `a.fq.gz`, and the spellings of URLs.
[A repacked copy still counted twice](bugs/repacked-copy-counts-twice.md) beside a URL, a pipe or a dataset, and the guesses refused sound files.

## The design

Whoever parses a file adds up the XXH3-128 of each read: its two or four lines, without comments, a mate's `/1` or `/2`, wrapping, CRs, trailing blanks or a name after the `+`. Slices and shares just add their sums. An archive has one sum for each member.
A pipeline's lines or fixed records are hashed as one stream, since their order may be all that tells two samples apart. `SeenFiles` is the only rule, for the client, the coordinator and sums of results.

| Choice | Why not the other |
|---|---|
| A sum of the reads' hashes | A hash of the unpacked stream cannot be divided among threads or notaries. XOR cancels a read that occurs twice. |
| Names, bases and qualities | Bases alone take two amplicon samples for one. Without qualities, equal fingerprints would not mean equal counts under `--min-quality`, which a key needs if it is to go by them. So a FASTA made from a FASTQ is not noticed. |
| A read's name, and not its whole header; and the sum of two neighbouring files as one more mark | We first hashed the whole line. An independent check showed that a BAM then counted twice beside nearly any real FASTQ, since BAM drops comments, and holds both mates. A header with a comment now costs one copy of the read. Cutting FASTA's headers too refused two isolates with one sequence, so those stay whole. |
| XXH3, in one call for a read that is whole in the buffer | Nobody gains by a collision, since a submitter may repeat reads at will. No other hash was timed. |
| A third variant of the stored `Option` of a checksum | A table beside the ledger's lists would need its own commands, and its own deletion for jobs, datasets and sources. This way old summaries keep their bytes, and the schema test had to learn that. |
| Receipt format 4, only for counts with `--min-count 1` | Only a sum needs fingerprints, and release 0.8.0 cannot check a receipt that has them. |

## What it costs

The parser alone, on one thread, with 60 million bases in memory, in a release build without LTO. Each figure is the best of 15 readings, in ns a base, for three alternating runs.
The machine was an EPYC with a load of 160 on 32 cores, so they are noisy, and probably high.

| Input | Before | With fingerprints | Median difference |
|---|---|---|---|
| FASTQ, 150 bases a read | 0.71, 0.56, 0.63 | 0.88, 1.00, 0.92 | 0.29 |
| FASTA, 150 bases a read | 0.28, 0.37, 0.33 | 0.50, 0.51, 0.53 | 0.20 |
| FASTA, wrapped at 60 | 1.36, 1.32, 1.29 | 1.49, 1.74, 1.72 | 0.42 |

So a Gbase of FASTQ costs about 0.3 s more of one core. A notary that imports runs the same parser, and reads no byte more. Neither a whole upload nor a whole import was timed.

Other costs:

- A local file beside its gzip was refused before the upload, and is now refused after it. In a sheet, the first of the two samples gets its job.
- The ledger keeps 16 more bytes a file.
- Two web addresses with equal contents are refused, where different paths drew a warning.

## What stays

The first three held until 0.10.0, which [replaced them](shared-reads.md).

- Distinct files with equal bytes still count, with a warning. Two tasks of an earlier job may well write the same output.
- If two files have no kind of hash in common, an equal name, size and number of records stand for one. Otherwise an old dataset without checksums would lose its only guard.
- If either of two files has no fingerprint, `a.fq` and `a.fq.gz` with as many records are one. We first deleted this guess everywhere, which was [a regression](bugs/unfingerprinted-copy-counts-twice.md).
- During an upgrade, a notary of 0.8.0 may read one share of a file. A partial sum would be wrong, so that file gets no fingerprint.
- A key still knows local files by their parts. `KeyUse` has the fingerprints, for when uploads reorder reads.
