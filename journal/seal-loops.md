# The inner loops of the seals and of the client

- **Problem.** The trusted side used about 0.8 of the CPU of `assay reference` on 2 Gbases of gzip, for an aim of 0.65. And a client that read FASTA from pipes took
  2.2 ns a base, where it had taken 1.2, so it bounded a terabyte's upload.
- **Decision.** Keep the check of links from waiting on the cache, sum tallies in registers, and give FASTA a fast path. No seal checks less, and no byte of any output has changed.
- **Result.** The input's tally takes 12% less, and a table's seal 13% less in small buckets and a third less in large ones. **The share's aim is missed:** 0.71, 0.72 and 1.00, from 0.77, 0.82 and 0.85.
  So are the terabyte's two: its upload took 293 s (245 before), and its notaries 13,200 CPU-seconds (aim 9,000).
- **Status.** Current.

## Timing on a busy machine

Builds that ran one after the other differed by a factor of two from run to run, on a shared machine with two threads to a core. From such runs we first claimed twice the gains below.
Builds that ran **at the same time, pinned to one core,** and were timed by their CPU, kept their ratios to a few percent.
That is probably why [the last round](trimming.md) saw no gain from the fused cipher. It also tried the check of links only on small buckets.

## What each change gives

Nanoseconds a base, on an AMD EPYC with AVX-512, and what each change takes off by itself, over two to seven such runs. Small buckets are those of 2 Gbases of `natural` reads. Large ones are a slice of 480 Gbases,
as the `full_buckets` example makes it.

| | Input's tally | Table, small buckets | Shard | Table, large buckets | Shard |
|---|---|---|---|---|---|
| Before, in one run | 2.79 | 1.57 | 1.07 | 4.84 | 1.33 |
| **The check of links** fills its table, lists collisions and follows them in separate loops | 0 | 7–8% | 4–5% | 27–46% | 17–28% |
| **The scan** works out its runs' shapes in vector code. Mappers and the reference share this. | 3–6% | | | | |
| **Names, AES and sums in registers,** with AVX-512's AES | 6–8% | 4–6% | 3–7% | 1–5% | 3–6% |
| After, in the same run | 2.50 | 1.34 | 0.98 | 3.25 | 1.02 |

The links' table also has half as many slots for each visit, which we did not time alone. Other processors keep the old way of summing, at its old speed.

The client's changes were not timed one by one. In a profile of FASTA from four pipes it took 2.4 ns a base. Of that, SHA-256 was 0.72, parsing line by line 0.5, waking up for a pipe of 64 KiB about 0.2, and copies 0.12.
So records of two lines got a fast path, and a short read is passed on as it is. `lab reads`, which shares the uploading machine in our runs, makes the same bytes with less work.
For 2 Gbases, in two alternate runs, the client went from 6.2 and 6.0 CPU-seconds to 5.2 and 5.0, and `lab reads` from 4.6 and 4.5 to 3.6 and 3.5.
Those runs and the terabyte still had the wide pipes of the last section.

## The whole grid

`assay lab bench local --only trusted-share`, release builds, alternately, on a busy machine. Every root was right. The later build has that hour's other changes too, among them work during the upload.

| Seeds 71, 72, 73 | Share, gzip | Notaries' CPU-seconds | Share, plain |
|---|---|---|---|
| Before | 0.77, 0.82, 0.85 | 19.7, 20.8, 15.3 | 0.90, 0.80, 0.67 |
| After | 0.71, 0.72, 1.00 | 17.8, 18.0, 18.9 | 0.88, 0.86, 0.85 |

The machine's load swung during the third seed, between a reference and its grid: the workers' CPU went from 29 to 48 s. So only the first two say much. Plain reads show no gain. Their client hashes five times the bytes.

## The limits

In cycles a base, at about 3 GHz. The limits are estimates from counts of instructions, for a core that is not shared. What we measured is from cores that were.

| | Limit | Measured | What is left |
|---|---|---|---|
| Input's tally | 2.3: AES 1.1, the scan's vectors 0.5, and 0.7 for each run's own work | 5.7 | The cipher's loop is now little but AES. Ties are an eighth, and no other loop is over a sixteenth. |
| Table, small buckets | 1.7 | 3.9 | Decoding a path is one chain of dependent loads, with branches that cannot be guessed. |
| Client's SHA-256 | 2 a byte, the instruction's latency | 2 | Nothing, for one file. It is about 43 s of the terabyte's 293, and `--no-checksums` leaves it out. |

Inflating and hashing, the coordinators, and the notaries' sockets and files are together about 0.4 of the reference. To reach 0.65, the tally and the seals would have to lose another fifth.
One seal for a table and its shards is the likeliest way, and is not built.

## What failed

| | |
|---|---|
| A copy of the decoder and of the choice of models for k = 31, with weak counts filled in once | Under 2%. Taken back. |
| Letting the compiler fuse the cipher, inside the `aes` crate's own loop | No gain in three forms. It ran out of registers, or made no vectors. |
| Pipes of a MiB | Side by side, their two ends took 0.53 to 0.95 ns a base in the kernel, against 0.57 to 0.75. Taken back. |
| Moving the portable sums into a function of their own | 13% slower, until a `black_box` kept them in memory. Only timing that path on purpose showed it. |

## Do the tests guard it?

Both ways of summing are held to the definition, one block at a time, and the parser's fast paths to reading a byte at a time. Each of these was broken, and a test failed: refusing a k-mer that occurs twice;
checking each junction's links; following a chain to its end; resetting a batch's weights; removing a tied read's runs; the last carry; the limit on weights; and a FASTA header in place of bases.
