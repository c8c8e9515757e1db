# Trimming adapters and tails of G

- **Problem.** In a review of a metagenomics study, an adapter and poly-G were the two commonest k-mers. The only tool was `--min-quality`, and the guide's 20 halved the long unitigs. Running fastp first took more CPU than counting, and left the receipt silent.
- **Decision.** Two fixed rules, which [the manual](../docs/input.md#adapters-and-tails) states, act between the parser and the packer. They see one read's letters, and nothing else.
- **Result.** On a real run the solid k-mers differ from fastp's in 171 of 166,795, or 0.1%, when fastp is given the adapters. Both flags together cost about 0.45 ns a base, where fastp's trimming costs 12 to 19.
- **Status.** Current. The code is [`format/trimming`](../crates/programs/tidewater/src/format/trimming.rs). No real reads with tails of G, or with Nextera's, MGI's or small RNA's adapters, were at hand, so those are tested only on simulated reads.

## Where it acts

| Choice | Why not the other |
|---|---|
| One read at a time | fastp finds adapters by overlapping mates, which needs no list. But mates lie in two files, which different threads, notaries or sources may read. |
| A fixed list | Guessing the adapter from a file's start would make the root depend on how reads are divided among files. A user's own list would have to be part of every dataset, key and sum. `--from-command` serves those. |
| After the parser | Fingerprints and checksums are then of the file as it is, so a repeat is still found. The content sum is of what is packed, so nothing later changes. |
| Before masking | A masked base would count as a mismatch. |
| Reads of up to 1,000 letters | A chance match in a chromosome would drop all that follows it. It also bounds what is held. |
| The receipt has a rule's number | It first had a name. But statuses, pages and `result verify`, also that of 0.8.0, show only the parameters that are numbers, so a trimmed result looked like a whole one. In a sample's key it is tagged, since that encoding has no names of fields, and `--min-quality 1` would be the same byte. |
| Only the newest version of the program trims | Release 0.8.0 ignores parameters that it does not know, so its notary would import whole reads. It cannot load this version. The price is that such a job waits for format 8, and runs only on workers of 0.9.0. |

## The rule for adapters

The reads are the 100,000 of SRR059298 in Debian's `gasic-examples`: 72 bases, deep, and poor at their ends. Solid means k = 31 and a count of 2 or more. The yardstick is fastp 0.23.2 with `-Q -L`, given each mate's true adapter.
"Adapter" counts the solid k-mers with its first ten bases. "Genomes" counts those in the package's four virus genomes. The other rules ran in a plain prototype.

| | Solid | Adapter | Not in fastp's | Only in fastp's | Genomes |
|---|---|---|---|---|---|
| No trimming | 171,199 | 1,641 | 4,404 | 0 | 18,743 |
| fastp, given the adapters | 166,795 | 2 | | | 18,742 |
| fastp, overlapping the mates | 166,828 | 140 | 371 | 338 | 18,742 |
| fastp's defaults, which found no adapter, and drop poor reads | 160,954 | 1,552 | 4,115 | 9,956 | 18,740 |
| **The rule** | 166,870 | 0 | 123 | 48 | 18,742 |
| A least overlap of 1, in place of 6 | 159,704 | 0 | 64 | 7,155 | 18,723 |
| of 3 | 165,463 | 0 | 66 | 1,398 | 18,742 |
| of 4 | 166,366 | 0 | 69 | 498 | 18,742 |
| of 5 | 166,738 | 0 | 77 | 134 | 18,742 |
| of 12 | 167,210 | 3 | 434 | 19 | 18,742 |
| No mismatch | 167,880 | 217 | 1,108 | 23 | 18,743 |
| No mismatch, in only the first 13 letters | 167,235 | 11 | 480 | 40 | 18,743 |
| One mismatch in 8, anywhere, also in short overlaps | 166,721 | 0 | 46 | 120 | 18,742 |
| No A before the read | 166,891 | 0 | 144 | 48 | 18,742 |

**A wrong guess:** that an overlap of 4 would do, as in other trimmers. They look for one adapter. Ours have four different starts, so 4 letters match by chance in 2% of reads.
Allowing mismatches anywhere is no closer to fastp, and would leave nothing by which to rule places out quickly.

The rule was chosen on those reads, so it was then tried on others. fastp had `-g`, and the adapters of TruSeq and Nextera.

| Reads | Solid, whole | Trimmed | By fastp |
|---|---|---|---|
| Real, from a HiSeq X: 10,000 in `seqkit-examples` | 52,009 | 52,009 | 52,009 |
| Real amplicons: 5,000 in the same package | 39,720 | 39,720 | 39,720 |
| `bowtie2-examples`, simulated: 20,000 | 50,436 | 50,432 | 50,436 |
| `unicycler-data`: 100,400 | 195,580 | 195,580 | 195,574 |

Those have next to no adapters, so they show that little is cut by mistake.

## The rule for tails

Only this rule was built. With a penalty of 3, a stretch of a genome with 70% G and C scores 10 in about one read of 25,000 (calculated), and a tail goes on past a wrong letter.
The look at the last 16 letters is part of the rule so that nearly every read takes one comparison.

The test is 200,000 simulated reads of 150 bases, from a random genome of a million with 66% G and C. A fifth run into Nextera's or TruSeq's adapter and then G, and 2% turn into G at some place.

| | Solid, in the genome | Not in it |
|---|---|---|
| No trimming | 999,897 | 55,907 |
| `--trim-tails` | 999,897 | 47,906 |
| `--trim-adapters` | 999,897 | 22,180 |
| Both | 999,897 | 19,149 |
| fastp with `-g`, given the adapters | 999,897 | 19,085 |

## What it costs

One wrong letter among the first 12 leaves two of their three groups of four right. So each place gets three bytes of four bases each, and 64 places are compared with all adapters at once. The rule itself is tried at about one place in 30 reads, besides the true ones.

These are ns a base for parsing and packing FASTQ from memory, on one thread, in a release build, on an EPYC with AVX-512 and a load of 100 on 32 cores. Each is the best of 15 readings, for three runs.
fastp's are its CPU time with one worker, plain files, no filters and one adapter.

| | SRR059298, ten times | The simulated reads, twice |
|---|---|---|
| No trimming | 1.57 to 1.70 | 0.66 to 0.70 |
| `--trim-tails` | 1.68 to 1.85 | 0.83 to 0.90 |
| `--trim-adapters` | 1.88 to 2.13 | 1.10 to 1.22 |
| Both | 1.94 to 2.08 | 1.15 to 1.27 |
| fastp, only reading and writing | 23 to 28 | 11 to 15 |
| fastp, trimming both | 40 to 43 | 27 to 29 |

For 10 Tbases on 16 cores that is five minutes more. Without the flags, the parser feeds the packer directly: 0.66 to 0.79 ns a base, against 0.72 to 0.86 for the commit before, in three alternating runs.

The first search stored each place's byte, and loaded it three times. It took 0.46 to 0.54 ns a base by itself. Working the bytes out three times, with the overlap raised to 6 and the last places in vectors too, took 0.31 to 0.48.

## The advice on `--min-quality`

Of the genomes' 18,743 solid k-mers in SRR059298, a threshold of 10 keeps 18,188, and one of 20 keeps 17,170. Of all solid k-mers they keep 24% and 15%, since at that depth most are errors.
So masking pays only where coverage is so deep that errors are solid. The guide no longer uses it.
