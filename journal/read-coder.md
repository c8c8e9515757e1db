# Coding reads against their consensus

- **Problem.** The input crosses the operator's link twice, at 0.259 bytes a base for `ocean`, although most of its bases repeat others. For 20 TB on 1 Gbit/s, each 0.01 byte a
  base is about 13 minutes of the wait. Each nanosecond a base of coding is 10 minutes on the client's 16 cores, and notaries decode every base.
- **Decision.** Group reads by a short *anchor*, their least 15-mer. Within a group, cluster them by the 10 bases on either side of it. Write each cluster's consensus once,
  and each read as a place in it with its substitutions. Use plain Rice and Exp-Golomb codes.
- **Result.** `ocean` takes **0.099 bytes a base**, `soil` 0.161 and `natural` 0.042. Coding takes 1.0 to 1.8 ns a base and decoding 0.16 to 0.2, with or without AVX-512.
- **Status.** Current. The format is in [`part/coded`](../crates/programs/tidewater/src/format/part/coded/mod.rs), and the clustering in
  [`part/clusters`](../crates/programs/tidewater/src/format/part/clusters.rs). A further tenth is [within reach](#what-is-left).

## How it was measured

A small driver, which was not kept, held a whole sample in memory, sorted it by anchor, called the coder, and checked a sum over the decoded sequences. Sizes count every byte of the chunks, over
every letter of the input. Times are one thread's CPU time on an AMD EPYC that had two to three runnable threads for each core, so they vary by a third between runs.
The product's own path, which the `grouping` example runs, gave the same sizes on 2 Gbases with another seed: 0.382, 0.620 and 0.170 of the plain parts for the three shapes.

On a grid of four workers, four of the samples below, long reads of lambda and some `ocean` (45 Mbases) were stored in 6.5 MB, and gave the root of `assay reference` from before this coder.

The *prototype* is a review's. It grouped by a hashed 25-mer, took one consensus for each group, needed AVX-512, and knew no `N`, no indel and no read over 160 bases.

| Bytes a base | Mbases | Prototype | This coder, with a hashed 15-mer | And with anchors in lexicographic order |
|---|---|---|---|---|
| `ocean`, which the constants were tuned on | 200 | 0.117 | 0.103 | **0.099** |
| `ocean`, another seed | 200 | | 0.103 | 0.099 |
| `soil` | 200 | 0.176 | 0.165 | **0.161** |
| `natural` | 200 | 0.059 | 0.045 | **0.042** |
| The review's own ocean, with no repeats and no trimming | 200 | 0.106 | 0.096 | 0.093 |
| Real: SRR059298, reads of 72 bases (Debian's `gasic-examples`) | 7.2 | 0.088 | 0.073 | 0.072 |
| Real: `Illimina1.8.fq`, of 150 (`seqkit-examples`) | 1.5 | 0.058 | 0.052 | 0.048 |
| Real: `reads_1.fq` and `reads_2.fq`, of about 225 (the same) | 1.1 | 0.250 | 0.052 | 0.049 |
| Real: Nanopore cDNA, `pcs109_5k.fq` (the same) | 4.2 | | 0.250 | 0.250 |
| Simulated phage lambda, of uneven length and full of `N` (`bowtie2-examples`) | 2.2 | | 0.100 | 0.098 |
| Random reads of 150 bases, which take 0.252 plain | 15 | | | 0.252 |

The real samples are tiny and deep, so they show that real errors are handled, and not what a real ocean would take. The three short-read ones also guided the constants.
A read that has no like costs two bits more than its bases, which is what a plain chunk's header costs. So no group needs a fallback. Sequences under 15 or over 1,023 bases,
and continuations, go into plain chunks.

**At 20 TB a 15-mer is not unique.** It occurs in about 16,000 reads, from some thousands of places. To see that in a small sample, the driver merged groups by the 3,000, and
overwrote their anchors with one 15-mer. The size stayed the same (0.1027 against 0.1028). Coding took up to a fifth longer, and 1.8 ns a base with 10,000 merged.
Real genomes share far more than random ones, and that is untested.

## Where the bytes go

Of `ocean`'s 0.103, consensuses are 0.089, places and lengths 0.007, and substitutions 0.007. The genomes that the sample covers would take about 0.043 (estimated).
So the codes hardly matter. What matters is how often the same stretch is written again, and the worst case is a read with an error in its anchor: it is alone, and costs all its bases.

## What each choice gains

Each row is one change to the coder with a hashed 15-mer. Some were tried on its first version, whose sizes were 0.0002 larger.

| Bytes a base | `ocean` | SRR059298 | |
|---|---|---|---|
| As built | 0.1028 | 0.0725 | |
| Anchors of 25 bases | +0.0094 | +0.0100 | 12% of reads have an error in the anchor, and not 7%. |
| Anchors of 19; 13; 11 | +0.0032; -0.0011; -0.0016 | | At 20 TB a 13-mer's group has 260,000 reads, and fits no cache. |
| One flank, and not either of two | +0.0123 | +0.0092 | That is a 25-mer again. |
| Four flanks | -0.0022 | -0.0038 | It took 0.3 to 0.6 ns a base more, which costs more minutes than it saves. |
| Flanks of 9; 8 | -0.0004; -0.0008 | -0.0010; -0.0018 | They collide at full size, and 8 took 0.3 ns more there. |
| No vote: the first read to cover a place decides | +0.0032 | +0.0109 | |
| No clipping of a lone read to fit a cluster | +0.0008 | +0.0010 | This is all that is done about indels and adapters. |
| No clipping of runs at the ends | +0.0008 | 0 | |
| Half or twice the limit on mismatches | +0.0001 | 0 to +0.0007 | |
| The starts' Rice parameter as if reads were 2/3 or 3/2 as long | 0 to +0.0002 | 0 | |
| **Anchors in lexicographic order** | -0.0034 | -0.0007 | The first five bases or so decide, so fewer errors move the anchor. The scan costs the same. |

Six lexicographic orders gave 0.0987 to 0.1010 on `ocean`. The best ranks `C` and then a run of `A` first, which would gather the poly-A tails of real transcripts, so another
was taken, at 0.0994. It was the best of the six on SRR059298 and `Illimina1.8.fq`.

## Speed

| ns a base, on 60 Mbases of `ocean` | Coding | Decoding |
|---|---|---|
| A word at a time, in "Code each cluster of a group's reads against its consensus" | 1.3 to 1.7 | 0.19 to 0.24 |
| Eight words at a time, so that no branch depends on a short read's length | 1.0 to 1.4 | |
| Prefetching: with groups merged by the 3,000; by the 10,000 | 1.4 to 1.2; 2.4 to 1.8 | |
| Copying a read in one step | | 0.19 to 0.16 |

Baseline x86-64, with only SSE2, codes in 1.2 to 1.5 ns, and AVX2 is as fast as AVX-512. The profile is flat, and mostly mispredicted branches (a guess: the machine has no
counters). The prototype sorted and coded in 0.8 ns. The product takes 1.4 to 1.7 for both, so it pays 7 minutes to save 23.

A notary examined coded parts in 2.05 ns a base, and plain ones in 1.88 (means of six alternating runs, before the last row above). It also receives, hashes and stores 0.16
bytes a base fewer, which pays for that if a byte costs it 1.1 ns. That was not measured here. A mapper took 3.6 to 3.8 ns a base on coded parts, and as long on plain ones.

## Hostile bytes

A chunk says how many bases it unpacks to. That is at most 262,144, and at most 64 for each byte of its payload, so a part's work is bounded by its length. The writer pads a
chunk that would be smaller, as one of amplicons may. The reader holds one payload, of at most 512 KiB. A coded chunk starts as a plain chunk with no sequences would, which
every earlier release rejects, and so does a job of their kernel version in this one.

Nine bugs were planted, one at a time, and the tests caught each: a coded continuation, a lost substitution, no padding, no check of the bound, no check of the version, a
clipped end taken for a run, an unsorted cluster, reads that never join, and no limit on a group. The fuzzers' runs are in [runs/fuzzing.md](runs/fuzzing.md).

## What is left

- **A second chance for lone reads: 0.010, measured but not built.** A read's second least 15-mer ranks higher than its least. So if groups are coded in the order of their
  ranks, a read that finds itself alone can move on to a group that is still to come. In the driver, one move took `ocean` from 0.1028 to 0.0929, and moved 15% of the reads.
  Two moves gave 0.0911 (`soil` 0.154, `natural` 0.036, SRR059298 0.063), and four 0.0905. Moving groups of up to three reads was worse, at 0.0938. It needs bins that are
  coded in waves, where today each is independent. That is what lets a resumed upload make any part again by itself.
- **Chaining neighbouring groups** is the rest of the way to SPRING's 0.062, which the review measured at 480 ns a base. Neighbours lie in other bins and other parts, so it
  needs a second pass through scratch space. It was not tried. The format would allow it: a cluster's consensus may be of any length.
- **Entropy coding was not built.** A byte of consensus has an entropy of 0.978 bytes in the AT-rich synthetic genomes, and 0.983 to 0.991 in the real samples. So Huffman
  coding would gain 0.002 at most, and notaries would pay for it.

## Wrong guesses

- That fixed lanes would halve the time. They took off a fifth.
- That the lexicographic order scanned 0.2 ns a base slower, as it did in eight pairs of runs. The later binary also had the sum over sequences. Timed alone, the scans are equal.
