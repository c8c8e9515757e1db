# A second round on the kernels' and the seals' CPU

- **Problem.** The trusted machines spent three quarters of the CPU of computing the answer themselves, most of it on the three seals. At 2x
  coverage the whole grid used 1.34 times KMC's. And `assay reference` read on one thread and stopped at eight.
- **Decision.** Find anchors in lanes of 16 bits, skip the segments that meet no other, and run the reference as a stream on all cores. No
  seal's items, cipher or rules were relaxed.
- **Result.** Notaries use 14% less CPU, and the reference 20% less. So **the trusted share rose, from 0.74 to 0.83, and its target of 0.5 is
  missed.** At 2x coverage the grid went from 1.34 to 1.12 times KMC, **and misses 1.0.**
- **Status.** Current. [A third round](#a-third-round) has later figures.

## Whole jobs

658607a and this version alternately, on four cores of a busy machine, with 8 workers. CPU-seconds, as the median and the worst of three.
Every root equalled the reference's. The later figures include the same day's changes to the upload and the store.

| | Before | After |
|---|---|---|
| **2 Gbases of `natural` reads, plain** | | |
| Notaries | 19.5 (19.6) | 16.8 (16.8) |
| Client, notaries and coordinators | 24.0 (24.0) | 21.4 (21.4) |
| `assay reference` | 32.0 (32.5) | 25.5 (25.7) |
| Its wall time | 11.1 (11.1) | 6.6 (6.6) |
| Trusted share | 0.74 (0.75) | 0.83 (0.83) |
| The same as gzip, one run | 29.6 / 37.5 = 0.79 | 22.6 / 26.9 = 0.84 |
| **1 Gbase at 2x with 2% errors.** KMC takes 43.8. | | |
| The whole grid | 58.0 (58.7) | 49.1 (49.3) |
| `assay reference` | 27.9 (27.9) | 17.7 (17.8) |
| Trusted share | 0.75 (0.75) | 1.07 (1.08) |

The last row is the honest summary of a kernel this light: on such reads, checking the answer costs more than computing it. The reference
need not write or link the weak k-mers, and a notary has to read them all.

## Stage by stage

`cargo run --release -p assay-tidewater --example stages`, seconds on one thread, median of three. They repeat to 5% or better.

| Before, after | Tally of reads | Count | Shuffle | Its seal | Graph | Its seal |
|---|---|---|---|---|---|---|
| 450 Mbases, `natural` | 1.69, 1.38 | 2.04, 2.36 | 2.86, 2.80 | 1.00, 0.97 | 0.90, 0.72 | 0.53, 0.50 |
| The same held to AVX2, but for the cipher | 2.23, 1.82 | 2.37, 2.60 | 2.99, 2.90 | 1.07, 1.03 | 0.94, 0.75 | 0.56, 0.52 |
| 500 Mbases at 1x | 1.68, 1.38 | 2.17, 2.38 | 9.63, 6.30 | 3.82, 3.47 | 1.35, 1.10 | 0.77, 0.73 |

The first two pairs of the AVX2 row end in a single run. The mapper is slower because it now [looks for variants](full-buckets.md), for a
shuffle that is 23% smaller on the first row's reads. ARM runs the same source, and has still not been tried.

## What we kept, and why no seal is weaker for it

| Change | Why it is sound | The test that fails without its guard |
|---|---|---|
| Anchors are found in 32 lanes of 16 bits, by van Herk's sliding minimum. Runs are then listed for a whole chunk, with no branch at a read's end. | A lane holds the top of a priority, so it orders two m-mers rightly or calls them tied, and a tie goes by the definition. | `every_processor_gives_what_the_definition_says` |
| The definition itself is vector code. Ties were a tenth of the tally on `natural` reads. | The same rule. The self-test's fingerprint did not move. | The self-test |
| Weights that are all 1 are not multiplied. | The same sums. | `one_weight_among_many_ones_is_not_overlooked`, `honest_outputs_keep_within_their_limits` |
| A path's counts are decoded from a register. | The same code, and the same check of each count's class. | `no_count_along_a_path_leaves_its_class` |
| Only a path that has lost a slot is compared with models. | The others were never variants. | `paths_that_meet_are_accepted_only_as_the_writer_joins_them` |
| [Slices](full-buckets.md) hold both classes. | Each is full, and their spans ascend without overlap, so equal k-mers are in one slice, where they meet. | `a_large_bucket_is_cut_in_one_way`, `no_kmer_stands_twice_in_a_large_bucket_in_any_class_or_slice`, `a_shards_paths_stop_where_a_junction_may_straddle_slices` |
| A reducer neither counts nor links a segment that meets no other: 1.3 s of its 9 at 2x. | It is not in a seal, and changes no byte. | `honest_tasks_make_well_formed_outputs_of_super_kmers_that_no_read_has` |

We broke 21 guards of this and the day's other changes, one at a time. Sixteen failed the tests that we had run for them. Three got new tests, one was caught by
another old test, and one guard turned out to be needless and is gone.

## What we did not keep

- **One fused pass with AVX-512 intrinsics.** A spike in C takes 1.94 ns a base here, against our 3.07. It handles only reads of 150 bases with no
  ties, and lacks the [sums that spot checks now need](output-limits.md). Even at its full gain the share would be 0.74, for a second scan in
  unsafe code that helps one family of processors. Not built.
- **No check of models in tables,** for about 0.4 ns a base. A table would then have many spellings, and a reducer could keep a false root to
  confess later, which is the hole that we had just closed for mappers.
- **One cipher block for four k-mers,** times secret coefficients for their outer bases. It is sound, but by our count of instructions the
  multiplications cost what the cipher saves, wherever AES is wide.
- **Bins in place of a comparison sort** for a block's paths: 0.12 s better at 2x, 0.09 s worse at 30x.
- **Four tables for the spectrum,** and **another order of the cipher's blocks:** no gain, and a loss of 0.27 s with AVX-512.

We expected to halve the seals, and were wrong. Their profile is flat: a path costs about 250 cycles, in ten steps of 25. AES alone is 0.8 ns a base.
And whatever a seal shares with a kernel makes the reference faster too. With no seals at all, the trusted side would still spend about 0.35 of the
reference on reading, hashing, moving and storing the input. [Heavier pipelines](../docs/pipelines.md) are where the grid saves trusted work.

The compiler needed watching again. With AVX2 alone it made vectors of the wrong loop in `mark_cuts`, which cost a sixth of the tally and did not show
with AVX-512. Our first figure for AVX2, a gain of a third, was noise from a loaded machine.

## The reference

It used to store all parts, and then run mappers. Now each part is counted as it is cut. That means fixing the reducers before the input's size is
known, which is harmless since a reducer's memory no longer depends on its input. Mappers take more parts as the input grows, so that pieces stay few.
Outputs always go to scratch files, and only their offsets are kept. We did not add a mode that keeps them in memory, since the page cache does that.

| 1 Gbase, `natural`, 4 cores, one run each | Wall s | Peak MB |
|---|---|---|
| Before | 5.0 | 298 |
| Default: 256 MB a thread | 3.0 | 336 |
| `--memory 256MB` | 3.9 | 144 |
| `--memory 64MB`, and so one thread | 14.0 | 57 |

It keeps 3.9 of 4 cores busy. We did not measure it on more.

## A third round

**At full size, mapping and reducing take 0.59 of what they did in 17413444, for an aim of 0.6.** But [the joint seal](joint-seal.md) has moved work from
reducers to graph tasks, and with those it is 0.71.

| CPU-ns a base: median and worst of three | 17413444 | 63a87016 |
|---|---|---|
| Map: `one_mapper`, on 4.8 of 9,600 Gbases | 9.5 (13.7) | 4.8 (7.5) |
| Reduce: `full_buckets 9600000000000 64` | 9.3 (14.7) | 6.2 (7.7) |
| Graph | 1.2 (2.0) | 3.2 (4.1) |
| Seals | 2.7 (4.7) | 1.8 (2.7) |

The two builds ran [at the same time on one core](seal-loops.md#timing-on-a-busy-machine) of a busy machine. So did those below, seven times each, with the `stages` example on 450 Mbases of `natural` reads.

We hoped to find a loop that stalls, and found none. No line has over 2% of that profile, and no file over 8%.

| Change | Its own gain | |
|---|---|---|
| The parser checks bases with one running maximum, and takes the qualities' length from the bases | 15% of cutting, which is 0.13 ns | Kept |
| A part's next chunk is prefetched | 1% of the tally, and less of the mapper | Kept |
| Buffers that are read ahead are not cleared again | Clearing had 2% of the client's profile. Not timed alone | Kept |
| AVX-512's later extensions: bit counts, byte shuffles, GFNI | 1% at most, but 5% of a graph task and 2% of the seals | Not worth a fifth copy of the code |
| The hash table selects on an empty slot, instead of storing its key at 0 | Reducers 1% slower | |
| 16 slots for a key, not 8 | Reducers 2% slower | |
| Partitions of half the size, with a reducer's passes of 192 KiB | None | |
| Insertion, for records that the radix sort leaves nearly in place | Under 1% | |
