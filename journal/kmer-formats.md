# How k-mers are written down

- **Problem.** Every byte of the shuffle crosses a volunteer's uplink, and every table crosses the notaries' link. Those links limit the job, so its formats
  must be small.
- **Decision.** Make each bucket one minimizer of 11 bases, which then need never be sent. Choose the order of minimizers that gives the fewest super-k-mers,
  and write a sequencing error as a variant of a nearby true path.
- **Result.** A table took 0.7 bytes for each distinct k-mer, where a sorted list would take about five. The shuffle took 0.55 to 0.67 bytes a base.
- **Status.** The design is current, but the sizes are not: [full-buckets.md](full-buckets.md) made the formats smaller.

## The job, and its words

The job counts every k-mer of some DNA reads, and builds the de Bruijn graph of the frequent ones. In that graph a k-mer is an edge between two
(k-1)-mer nodes, which the result calls *junctions*. So that one shuffle is enough, each k-mer is sent to wherever its junctions are:

| Step | Who | Writes | Which is |
|---|---|---|---|
| cut | the client | *parts* | The reads, at two bits a base. |
| count | a mapper | a piece of *super-k-mers* for each reducer | Each junction picks one 11-mer in it, its *minimizer*. Neighbouring junctions mostly pick the same, and a run of k-mers that share one is a super-k-mer. All with one minimizer form a *bucket*, and a reducer gets a range of buckets. |
| shuffle | a reducer | a *table* | The count of each k-mer. *Solid* k-mers, seen at least twice by default, go on to the graph. *Weak* ones, mostly sequencing errors, are written only for the seal. |
| graph | a graph task | a *shard* | One file of the graph. |

Tables and shards do not list k-mers one by one. They join overlapping ones into *paths*, in which each further k-mer costs one base.
[`kmer/mod.rs`](../crates/programs/tidewater/src/kmer/mod.rs) has a drawing, and [`format/`](../crates/programs/tidewater/src/format/mod.rs) every field.
Older entries of this journal say *anchor* for minimizer, and *segment* for super-k-mer.

## Sizes

All figures are from `cargo run --release -p assay-tidewater --example stages`, with k = 31, on synthetic reads of 150 bases, at 30-fold coverage and with
0.5% errors. The first three columns are a skewed metagenome of 1 Gbase, with 600 mappers and 600 reducers, after each of the changes below. The last is a
genome of 450 Mbases with 24 mappers.

| Bytes for each base of input | First version | Spaced minimizers | Errors as variants | The same, on the genome |
|---|---|---|---|---|
| Parts | 0.251 | | 0.251 | 0.251 |
| Super-k-mers | 0.732 | 0.674 | 0.674 | 0.546 |
| Tables, solid | 0.047 | | 0.040 | 0.039 |
| Tables, weak | 0.098 | | 0.056 | 0.066 |
| Shards | 0.050 | | 0.043 | 0.040 |

A table now takes 0.7 bytes for each distinct k-mer. A sorted list would take about five.

## The bucket is the minimizer itself

K-mer counters usually hash many minimizers into each bucket, send super-k-mers whole, and find each k-mer's canonical strand on arrival.
But there are exactly 2^21 canonical 11-mers, which is about the number of buckets that 400,000 graph tasks need. So here a bucket *is* one 11-mer.
That has three gains. The minimizer's 22 bits are never sent. It fixes the strand for everything in the bucket. And it aligns everything in the bucket,
so that two paths are compared by one exclusive or.

The price is ties. If a junction holds its minimizer twice, it must pick the same occurrence whichever strand it is read from. We could have
stored the junction at every occurrence, and rejected that on paper: a run of `A` would be stored 20 times. So a slower rule breaks ties. A junction that is its
own reverse complement has no left or right, and keeps all its k-mers on one side.

A k-mer whose two junctions lie in different buckets is stored in both. In the histogram of counts, each copy counts as a half, so the two
reducers need not agree on which of them counts it.

## Spacing the minimizers

Every super-k-mer repeats the bases that it shares with its neighbours, so fewer and longer ones make a smaller shuffle. Their number depends on the order
by which a junction picks its minimizer. The *density* below is super-k-mers for each base of random sequence. Every order tried is the same on both strands.
Preferring an 11-mer whose middle is its least substring is the idea of open syncmers (Edgar, 2021): two such 11-mers cannot lie close together.

| Order | Density |
|---|---|
| Random | 0.0953 |
| By the bases on the left less those on the right (20 weightings) | 0.100 to 0.150 |
| By the middle trimer, table found by hill climbing | 0.0883 |
| Prefer 11-mers whose middle 7-mer, 5-mer or trimer is their least | 0.0885, 0.0857, 0.0852 |
| That with trimers, and the best of 250 multiplicative trimer orders (**chosen**) | 0.0838 |
| That with trimers, and a free table and finer classes | 0.0828 |

I expected the second row to win, by analogy with the orders that are built from decycling sets. Every weighting was worse than random. The last
row gains 1%, and needs a table look-up in the vector loop, so it was not worth it.

## Errors as variants

Three distinct k-mers in four are sequencing errors, and most of those differ in one base from a true path. Such a path can be written as a *variant*: the number
of a similar path in its bucket, its *model*, and the bases that differ. An error often changes the minimizer, so I guessed that only 40% of errors would find
a model in their own bucket, and nearly dropped the idea. Built, and with errors allowed as models for one another, it took 38% off the genome's weak k-mers.

Models are found by hashing the bases next to the minimizer. Using 4, 5, 6 or 8 of them moved the size by 3% at most.

## k is at most 31

k must be odd, and from 11 to 31. Assemblers often use 55 or more, and **allowing that means rewriting most of the `tidewater` crate**. Nothing in the grid
itself would change. A review put it at three to four weeks, with the k-mer's layout in about 30 files. For k up to 63:

| What | Now | Would be |
|---|---|---|
| A k-mer in its bucket ([`Kmer`](../crates/programs/tidewater/src/kmer/super_kmer.rs)) | 47 bits of one word: 20 bases, their place, two flags. The hash tables keep flags and numbers in the spare bits. | 112 bits. Every such table needs another layout. |
| A whole k-mer, for exports and queries | 62 bits | 126 bits |
| A super-k-mer's key in the sorter | 113 bits, with its weight in one `u128` | 243 bits, and twice the memory traffic |
| An item of the tally | 68 bits, so one AES block | 133 bits, which is more than one block. **The argument for the seal's soundness must be made again,** and tallying would cost notaries about twice as much. |
| The codes for a path's ends, and for a substitution | at most 8 bits, and 7 bits, for flanks of 20 bases | New codes, and so a new `VERSION` and `RESULT_FORMAT`. Readers for the old format must stay, so that published results still verify. |
| The vectorized scan | 24 lanes, and 64 bases loaded around a minimizer | 56 lanes, and 115 bases |

Raising the bound in `Params::new` alone would compile, and give wrong answers: masks such as `& 31` in `kmer/scan/runs.rs` would cut values silently.
The tests that compare with a naive counter would catch that. A second program beside this one, for large k only, would leave existing results and their speed alone.

## Not done

- The code for where a path starts and ends was not yet a Huffman code, and large buckets were never measured. [Both have been since](full-buckets.md).
- Only random genomes were measured. Real ones have repeats, and less even buckets.
