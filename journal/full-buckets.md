# Buckets as full as at 20 TB

- **Problem.** Every benchmark had buckets of a few thousand k-mers. At 20 TB a busy one has ten million. There the reducer took six times
  as long for each base, and a weak k-mer three times the bytes, all of which cross the notaries' link.
- **Decision.** Sort *halves of segments* and not k-mers, and cut a large bucket into slices that hold both classes, so that errors can
  still be written as variants. A reducer merges its pieces a few buckets at a time. A mapper sends the gaps between sorted windows,
  and near repeats as variants.
- **Result.** At full size the reducer is 3.7 times as fast and the graph task 2.9. Tables are 21% smaller, and the shuffle 17%.
  The shuffle of 6 Gbases of `natural` reads is 14% to 17% smaller.
- **Status.** Current.

## Measuring a job that we cannot run

A segment depends only on the 20 bases on each side of its anchor. So [`lab/loci`](../crates/programs/tidewater/src/lab/loci.rs) makes just the
stretches of reads around 64 neighbouring anchors, with as many loci as a genome of 317 Gbases gives them, and with the errors that make or
spoil an anchor. They go through 2,000 real mappers, one reducer, its graph task and both seals:

    cargo run --release -p assay-tidewater --example full_buckets -- 9500000000000 64

Set to 480 Gbases, the old code gives 0.668, 0.156 and 0.042 bytes a base for the shuffle, tables and shards. A real run of that size, on
other reads, gave 0.65, 0.144 and 0.044.

One thread, old and new alternately on a busy machine. Times are the median and the worst of three.

| For each base, at 20 TB | Before | After | In small buckets (450 Mbases) |
|---|---|---|---|
| Shuffle, bytes | 0.703 | 0.585 | |
| Tables, solid and weak, bytes | 0.046, 0.125 | 0.045, 0.090 | 0.039, 0.065 |
| Shards, bytes | 0.047 | 0.044 | 0.039 |
| Reducer, ns | 44.4 (52.5) | 12.1 (13.7) | 7.1 |
| Its seal, ns | 5.0 (5.1) | 3.2 (3.4) | 2.1 |
| Graph task, ns | 5.3 (6.4) | 1.9 (1.9) | 1.2 |
| Its seal, ns | 1.4 (1.4) | 1.1 (1.1) | 0.8 |
| Bytes a weak k-mer | 1.10 | 0.79 | 0.59 |
| The same in one bucket of 9.8 million, with errors in the flanks only | 0.99 | 0.55 | 0.34 |

## Counting

A large bucket used to send each of its k-mers through the sorter. But the order in which it is cut goes first by *neighbourhood*, the ten
bases next to the anchor on a k-mer's longer side, and all k-mers in one half of a segment share theirs. So the halves are sorted, and
counted in the same small hash table as any other bucket, 512 k-mers at a time. A slice ends after exactly 65,536 k-mers, and only the
batch in which that happens has to be compared k-mer by k-mer. A neighbourhood of more than a slice, as in a satellite repeat, still has
its k-mers sorted.

The graph task used to count its table's k-mers again, which a true table never needs. It now only cuts them into slices. A false table may
then repeat a k-mer, and the shard must still be the same in every run, or its honest maker could be convicted. A test sees to that.

A reducer's 400 million segments were sorted in runs on disk, 6.4 GB of them. Its pieces are each in bucket order, so it now reads all side by
side, and sorts half a megabyte of them at a time.

## Slices of both classes

Solid and weak k-mers were cut apart, each every 65,536 of its own, so no weak block had a solid one to take models from.

| Option | |
|---|---|
| One block for the whole bucket | No path is cut, so 0.59. But a repeat can make a bucket of any size, so cutting is needed anyway, and the seal would miss the cache at every k-mer. Not built. |
| Cut at prefixes of the neighbourhood, as a trie | The writer must look ahead, and the seal must check that siblings could not have been joined. Not built. |
| Cut both classes together, every 65,536 k-mers | **Chosen.** The seal got simpler: it checks one pair of blocks at a time, where it had to advance two lists as in a merge. |

Two details were designed in with it, and not measured apart. Models are found by the whole neighbourhood, since a slice's paths share the bases
nearest the anchor. And a path that ends at the middle place says so in one bit, not eight. What remains is the price of cutting each path in two.

## The shuffle

Uplinks bound the job, so each percent of these bytes is a percent of its time. A mapper's segments were in the order of a hash. They are now
in the order of their first windows, which are sent as gaps. Weights of 1 are no longer sent, and shapes have a Huffman code.

| Bytes a base | Before | After |
|---|---|---|
| 1.6 Mbases a mapper | 0.694 | 0.678 |
| 19 Mbases a mapper, `natural` reads | 0.365 | 0.348 |
| 33 Mbases a mapper, with no repeats | 0.664 | 0.624 |
| 240 Mbases a mapper | 0.668 | 0.598 |
| 4,750 Mbases a mapper, as at 20 TB | 0.703 | 0.585 |

That order also makes neighbours of the segments of one locus, if the bases next to the anchor count most. So a segment that differs from the
one before by an error, or by the end of a read, is now written as a variant of it, with the code that tables use. We had thought that a mapper sees
too little of the input for this to matter. That is so for an even genome, but real reads have abundant species and repeats:

| Bytes a base, one mapper's share of 6 Gbases | Before | With gaps | And variants | Variants of a consensus |
|---|---|---|---|---|
| `natural`, 16.5 Mbases | 0.547 | 0.520 | **0.469** | 0.468 |
| `natural`, 33 Mbases | 0.495 | 0.469 | **0.410** | 0.408 |
| No repeats, 16.5 Mbases | 0.672 | 0.641 | **0.639** | |

Variants cost a mapper about 15% more time, which is a good trade wherever uplinks are the limit. The last column keeps the bases of earlier
neighbours where the latest is short. It was not worth its code.

Not built: most shapes follow from the bases, since a segment ends where a better anchor comes into view. Leaving them out would save about 7% more,
by arithmetic, but the reducer would have to rank 32 11-mers for each segment as it decodes, and one at a time.
