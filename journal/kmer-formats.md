# How k-mers are written down

- **Problem.** Every byte of the shuffle crosses a volunteer's uplink, and every table crosses the notaries' link. Those links limit the job, so its formats
  must be small.
- **Decision.** Make each bucket one minimizer of 11 bases, which then need never be sent. Choose the order of minimizers that gives the fewest super-k-mers,
  and write a sequencing error as a variant of a nearby true path.
- **Result.** A table took 0.7 bytes for each distinct k-mer, where a sorted list would take about five. The shuffle took 0.55 to 0.67 bytes a base.
- **Status.** The design is current, but the sizes are not: [full-buckets.md](full-buckets.md) made the formats smaller.

A *segment* is a super-k-mer: consecutive k-mers of a read that share a minimizer. An *anchor* is that minimizer's occurrence.

Links are the scarce thing: a volunteer's uplink carries the shuffle, and the notaries' link carries every table.
All figures are from `cargo run --release -p assay-tidewater --example stages`, with k = 31, on 150-base reads at
30x with 0.5% errors: a genome of 450 Mbases (24 mappers) and a skewed metagenome of 1 Gbase (600 x 600).

| Bytes a base, metagenome | First version | Spaced anchors | Variants | Genome, now |
|---|---|---|---|---|
| Parts | 0.251 | | 0.251 | 0.251 |
| Segments | 0.732 | 0.674 | 0.674 | 0.546 |
| Tables, solid | 0.047 | | 0.040 | 0.039 |
| Tables, weak | 0.098 | | 0.056 | 0.066 |
| Shards | 0.050 | | 0.043 | 0.040 |

A table now takes 0.7 bytes for each distinct k-mer. A sorted list would take about five.

## The bucket is the minimizer itself

The usual way hashes minimizers into buckets, ships super-k-mers whole, and canonicalises each k-mer on arrival.
There are exactly 2^21 canonical 11-mers, which is about the number of buckets that 400,000 graph tasks need. So a
bucket *is* one 11-mer. Its 22 bits are then never sent, it fixes the strand, and it aligns everything in the
bucket, so that two paths are compared by one exclusive or.

The price is ties. A junction must pick the same occurrence of its 11-mer from either strand, and a palindrome
cannot. Letting every occurrence own the junction was rejected on paper: a run of `A` would be stored 20 times. So
ties go by a slow rule, and a palindrome keeps its k-mers on one side.

A k-mer between two buckets is stored in both. Rather than decide which copy counts, each counts a half.

## Spacing the anchors

Segments for each base, on random sequence, for orders that are the same on both strands:

| Order | Density |
|---|---|
| Random | 0.0953 |
| By the bases on the left less those on the right (20 weightings) | 0.100 to 0.150 |
| By the middle trimer, table found by hill climbing | 0.0883 |
| First those whose middle 7-mer, 5-mer or trimer is their least | 0.0885, 0.0857, 0.0852 |
| The last, with the best of 250 multiplicative trimer orders (**chosen**) | 0.0838 |
| The last, with a free table and finer classes | 0.0828 |

I expected the second row to win, by analogy with decycling sets. Every weighting was worse than random. The last
row needs a table look-up in the vector loop, for 1%.

## Errors as variants

Three distinct k-mers in four are errors, and most lie one base from a true path. I guessed that only 40% of them
would have such a path in their own bucket, since an error often changes the anchor, and nearly dropped the idea.
Letting errors be models for one another too, it took 38% off the genome's weak k-mers. Finding models by 4, 5, 6 or
8 bases next to the anchor moved the size by 3% at most.

## Not done

- Shapes had no Huffman code, and large buckets were never measured. [Both have been since](full-buckets.md).
- Only random genomes were measured. Real ones have repeats, and less even buckets.
