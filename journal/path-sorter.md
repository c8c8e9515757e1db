# A sorter of its own for the packed seal

- **Problem.** At full size, the seal of a [packed witness](packed-witness.md) is the trusted side's largest cost. Two fifths of it went on the reducer's counter, which is made for reads full of repeats. A true witness has none.
- **Decision.** Sort its runs by 15 bits in one stable pass, and only look for repeats. Scatter a large bucket's junctions to partitions as they come.
- **Result.** The packed seal takes a quarter less for `ocean`, and the plain one nearly as much less. No byte of any output changes. It is still about four times its estimated limit.
- **Status.** Current. The code is [`seal/path_sorter`](../crates/programs/tidewater/src/seal/path_sorter.rs) and [`result/junctions`](../crates/programs/tidewater/src/result/junctions.rs).

## What changed
**The order.** A shard's writer needs its k-mers in batches that ascend, and any order within one. Equal k-mers need only be in one batch. So a full sort, a pass that adds up equal runs, and a table of counts were all waste.
Each batch now goes through the plain seal's check for repeats. The pass is stable, so a path's runs stay together, and the linker meets longer stretches. Runs are found with no branch on a count, and one sorter serves all tasks of a seal.

**The argument is the same.** What comes out is tallied, and as many k-mers must come out as went in. A group of over 32,768 k-mers is sorted in full, and so is all that spills to disk.

**The junctions.** A digest sorts the ends of a bucket's paths. Their keys had only 14 bits in the word that the radix sort goes by, and all went to one partition that fitted no cache. Graph tasks and the reference have this gain too.

## What it gains
Nanoseconds a base on 64 buckets of 20 TB, in 12 graph tasks. The two builds ran side by side four times, on a Zen 5 machine at a load of over 100. These are the mean and the range.

| Seal | Before | After |
|---|---|---|
| Packed, `ocean` | 12.1 (10.7-13.8) | 9.1 (8.5-10.2) |
| Packed, `natural` | 6.4 (5.1-7.4) | 4.4 (3.9-5.0) |
| Plain, `ocean` | 6.4 (5.8-7.2) | 4.9 (4.3-5.5) |

Only the junctions touch the plain seal. So for `ocean` each change gains about 1.5. The old seal was not timed on a quiet machine, and [the new one was](runs/seal-without-witness.md#the-trusted-share).

| Share of the packed seal, by `perf` | Before | After | Its limit in ns a base, estimated at 3 GHz |
|---|---|---|---|
| Decoding | 17% | 22% | 0.8: about 0.2 symbols a base, in one chain of 12 cycles each |
| Cutting, sorting and looking for repeats | 40% | 29% | 0.7: eight cycles a k-mer |
| Linking, writing and digesting the shard | 26% | 34% | 0.6: twenty cycles a solid k-mer |
| The tally | 3% | 4% | 0.1 |
| The system | 10% | 6% | |

No line of source now has over 4%.

**It costs scratch space under attack.** A false witness that repeats itself is no longer added up before it spills. An independent check made a notary write 111 bytes for each byte sent, against 70 before.

## Other options

| Option | Why not |
|---|---|
| Compare whole halves in pairs, by their differing bases | It is quadratic in a deep locus's errors, so it needs the check of k-mers as well. That check is now 6%. Not built. |
| Pack a half's steps into its record | We estimate a third fewer records. The stable pass gives the linker the same long stretches without it. Not built. |
| Tally the blocks as they are decoded | A fault in the sorter could then pass a wrong shard. |

## Do the tests guard it?
A random test holds the sorter against a map, at every k and with little memory, and then repeats a k-mer or a path. It fails without the check for repeats, and without the count of k-mers.
Its first form never filled a batch past the limit, which a planted panic showed. It now draws paths that share a neighbourhood on one side only.
