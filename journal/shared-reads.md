# Knowing a partial copy by a sample of its reads

**Each file has 320 hashes of its reads, and one rule compares them across files, archives' members, sources, datasets and a study's samples.** It refused none of 6,568 honest pairs of real files, and found 135 of 159 copies.

## The problem

[A fingerprint](input-fingerprints.md) is one sum over a file. So [any trimmed, filtered or renamed copy](bugs/shared-reads-count-twice.md) counted twice, and so did [a BAM that did not stand next to its pair](bugs/bam-counts-twice-by-order.md).
The hard part is the other side. Mates share their names, amplicons their bases, related assemblies both, and today's instruments give most bases one quality.

## The rule

A sample has the reads with the lowest hashes, so two files choose the same ones, and slices merge in any order. Each read is 8 bytes: 48 bits by which it was chosen, and a *mark* of 15 bits.

| Reads | Chosen by | Marked with | A copy, if |
|---|---|---|---|
| 256 | The name | The least 20-mer on the strand that was read | 3 namesakes, and a further quarter of them, have one mark, where names have the id of a run. Otherwise it takes 6 and a quarter, rare marks, and 500 reads with qualities in one of the files. |
| 64 | The first 64 qualities, if they change 10 times | The first 64 bases | Of the reads that occur once, 3 and a further half are in both. |

Two exact tests stand beside it. If the files that seem to be parts of another add up to its fingerprint, it is their join, even if they are assemblies. And where a file has no fingerprint, an equal number of reads is a doubt.

An independent check attacked that first rule, and four more came of it: [stray reads add up](bugs/joined-run-counts-twice.md), [mates are told by their headers](bugs/amplicon-copy-counts-twice.md),
[small files are not taken for reads](bugs/related-samples-taken-for-copies.md), and [a sum of bases finds a whole renamed copy](bugs/renamed-copy-counts-twice.md). The tables of copies are of the rule with all four.

An index of the keys finds the pairs to compare. A key has at most 4 holders, a file is compared with at most 16, and after 3,000 files only an eighth of each sample is indexed. So the time is linear.

| Choice | Why not the other |
|---|---|
| Hashes of 8 bytes | An independent check tried whole reads, at about 400 kB a file. That is 40 GB for the main job, and puts reads into the grid's records. |
| In the ledger, within `InputSummary` | The store would allow larger samples, but needs its own upload, repair and deletion, and coordinators read no job data. |
| A least k-mer | A read's start goes when a primer is trimmed. With qualities in the mark, a FASTA or a recalibrated BAM would be missed. |
| The two commonest marks do not count | We first counted every mark of a unique name. But both mates may begin with one primer, whose k-mer is then the least. That came from reasoning, and the test's files are simulated. They still count where the headers show that two files are no mates. |
| Rare marks: one read in 32 | We first demanded a mark that occurs once in the sample. That missed a third of 1,000 numbered reads of a 10 kb genome, which has few least k-mers. |
| Two FASTA files are compared only by unique names | Related assemblies, and lists of genes, have the same sequences under the same names. |
| The sum of two neighbours stays | We meant to delete it. But receipts, and what 0.9.0 stored, have no samples, and a BAM beside its pair would count twice there again. It is exact, and so refuses nothing honest. |
| Not for pipelines | One may well compare reads with their trimmed copies. |

## On real reads

The files are the examples of Debian's bowtie2, seqkit, seqprep, vsearch, gasic, qcat, filtlong, unicycler, artfastqgenerator, kleborate, ragout, sibelia, dada2 and ShortRead, some of which are themselves simulated,
and the 40 files of 16S amplicons of Kozich et al. (2013). No deep run of a NovaSeq was at hand, so binned qualities were made from finer ones.

| Honest pairs | Refused |
|---|---|
| All pairs of 77 examples, with mates, Nanopore, PacBio and related genomes | 0 of 2,913. Another 13 pairs were refused, and are copies or subsets. |
| Halves of ten runs, as they are, numbered, binned, flat, sorted or as FASTA; and assemblies with numbered contigs | 0 of 535 |
| The 16S files, as they are, numbered, binned and flat | 0 of 3,120 |

Samples shrink to fit a command's 32 MB, and a job's 8 MB in the ledger. The honest pairs passed at each size.

| Copies of ten runs | Whole samples | As a client has 100,000 files | As the ledger has 100,000 |
|---|---|---|---|
| Trimmed by fastp | 10 | 10 | 9 |
| Trimmed at both ends | 9 | 9 | 6 |
| The same, of the 40 files of 16S | 40 | 40 | 36 |
| FASTA | 10 | 9 | 7 |
| Flat qualities | 10 | 9 | 7 |
| A BAM of 60% of the reads, of nine runs | 9 | 8 | 6 |
| Poor bases masked | 7 | 7 | 6 |
| A tenth | 9 | 3 | 0 |
| A hundredth | 2 | 0 | 0 |
| Renamed | 10 | 10 | 0 |
| Renamed, and trimmed at the end | 10 | 10 | 0 |
| Renamed, and trimmed at the start | 0 | 0 | 0 |
| Renamed FASTA | 9 | 9 | 0 |

## What it misses

- **A small part of a file, and files of a few reads.** A sample of fixed size has too few of them. Only a record of every read could tell, and that is as large as the input.
- **A renamed part without its qualities.** Only bases are left, which honest files share too. A third sample, of qualities that do not depend on a read's start, could find those that were renamed and trimmed there. It was not tried.
- **Masked Nanopore reads,** in which few 20-mers are left, and **some copies of one amplicon,** whose reads nearly all have one mark.
- **[A partial copy in a sum of signed results](bugs/sum-counts-trimmed-copy.md).** A receipt has no sample, since it may be published. Folders of `reference` have them.
- **More, as a submitter's lists near 128 MB,** which is 50,000 files with whole samples. Samples then shrink to nothing, so that they never have a job refused.

## What it costs

All figures are from a machine with a load of 70 or more on 32 cores, so they are noisy, and probably high.

| The parser alone, with 300,000 reads in memory: the best ns a read of 45 readings | Before | First version | Now |
|---|---|---|---|
| Illumina's FASTQ | 79 | 357 | 101 |
| FASTQ of one quality | 62 | 311 | 122 |
| Wrapped FASTA | 271 | 633 | 318 |

The first version began each slice's sample anew, and so marked 1,500 reads of every 13,000. A slice now begins at the limit that earlier ones have reached. The load was higher while the first version was timed: the old parser then took 152, 125 and 344.

| Judging | Samples | Seconds |
|---|---|---|
| 100,000 files, in a client | 33 MB, and 215 MB at the peak | 5 to 6 |
| 100,000 files, as sources are closed | 7.6 MB | 0.7 to 1.8 |
| 10,000 files | 26 MB | 1 to 3, or 4 to 12 for numbered amplicons |

On a real grid, 99,999 small files were accepted from one command in 49 s, and from ten sources. A partial copy among them was refused, and so was one beside their dataset.
