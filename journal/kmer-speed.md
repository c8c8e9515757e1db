# Where the k-mer kernels' time went

- **Problem.** The first k-mer kernels and seals were slow, and seals were half of the CPU of the notaries, which the operator pays for.
- **Decision.** Remove whole steps, and write plain loops that the compiler vectorizes. There are no hand-written intrinsics, since any difference between two
  processors would convict an honest worker.
- **Result.** The three seals took about half the CPU that they had. The trusted nodes went from 0.51 to 0.38 of the CPU of the k-mer counter KMC, and still
  missed their target of 0.25.
- **Status.** The approach is current, but the figures are not. [kernel-cpu.md](kernel-cpu.md) and [full-buckets.md](full-buckets.md) have since reworked the
  scan and the reducer.

[kmer-formats.md](kmer-formats.md) explains the stages, and the words used here.

The machine was shared and heavily loaded, and the same binary varied by half from one minute to the next. So
small changes were compared by running both versions *at once on one core*, which repeats to about 2%. Seconds
below are for 450 Mbases on one thread, from different minutes: read them as a trend.

| | Tally of reads | Count | Shuffle | Its seal | Graph | Its seal |
|---|---|---|---|---|---|---|
| First version | 4.2 | 4.6 | 6.1 | 5.1 | 1.2 | 1.4 |
| Vector scan, spaced minimizers | 2.9 | 3.4 | 5.5 | 3.7 | 1.1 | 1.2 |
| Stretches, radix sort | 1.8 | 2.8 | 3.1 | 1.9 | 0.8 | 0.8 |
| Variants included | 1.4 | 1.9 | 2.7 | 1.9 | 0.6 | 0.7 |

Cutting takes 0.6 s. Run in turn with KMC on the same file, `assay reference` took 5.7 and 6.1 s of CPU against
21.3 and 21.7, and 440 MB against 2 GB. The three tallies and seals were about a fifth of KMC's time.

## Halving the seals

Notaries are the machines that cannot be had for free, and seals were half of their CPU. The profile was flat, with
no function over 5%, so whole steps had to go. Each pair below ran at once on one core, in CPU-seconds, and gave the
same summary. Sizes did not change in their fourth decimal. Compare within a pair only.

| Before, after | Tally of reads | Count | Shuffle | Its seal | Graph | Its seal | All three seals |
|---|---|---|---|---|---|---|---|
| Genome, a quiet minute (before the last tuning) | 1.29, 0.87 | 1.85, 1.50 | 2.77, 2.62 | 1.92, 0.80 | 0.59, 0.60 | 0.65, 0.34 | **3.86, 2.01** |
| Genome, a busy one | 1.73, 1.10 | 2.41, 2.08 | 3.28, 2.87 | 2.19, 0.94 | 0.80, 0.70 | 0.84, 0.39 | 4.75, 2.43 |
| Hot | 1.54, 1.05 | 1.57, 1.46 | 1.89, 1.82 | 1.35, 0.59 | 0.50, 0.44 | 0.53, 0.25 | 3.42, 1.89 |
| Metagenome | 1.82, 1.23 | 1.84, 1.54 | 2.58, 2.26 | 1.88, 0.79 | 0.75, 0.77 | 0.80, 0.46 | 4.51, 2.48 |
| 30 Mbases at 2x | 0.14, 0.09 | 0.17, 0.15 | 0.71, 0.72 | 0.76, 0.35 | 0.35, 0.36 | 0.38, 0.23 | 1.27, 0.67 |
| Genome, kernels held to AVX2 | 2.07, 1.70 | 2.13, 1.85 | 2.79, 2.60 | 1.92, 0.85 | 0.62, 0.62 | 0.66, 0.35 | 4.65, 2.90 |
| Held to SSE2, and after to SSE4.2 | 4.32, 3.29 | 3.97, 3.88 | 3.19, 2.98 | 2.22, 1.01 | 0.64, 0.65 | 0.69, 0.37 | 7.23, 4.67 |
| Both held to SSE2 | 4.43, **5.87** | 4.79, **7.41** | 3.87, 3.25 | 2.69, 1.08 | 0.66, 0.66 | 0.71, 0.39 | 7.83, 7.35 |

The last row is a loss, on processors from before about 2011. It is why there is now a level for SSE4.2.

- **The form is [checked directly](kmer-seals.md)**, which is three quarters of the gain.
- **Super-k-mers of one length go through the cipher side by side.** I expected wider AES to be the gain, but the `aes`
  crate already chose VAES, and the rounds were 0.15 s of the tally's 1.3. Filling and summing its blocks were three times that.
- **The scan reads sixteen stripes of a chunk side by side**, so it loads no vector across a cache line, and it orients
  a chunk's super-k-mers together. Written as many short loops over a row, it stayed scalar and was four times
  slower than before. As one long loop over copies of its inputs, it is about 55 vector operations for 16 bases.
- **The sorter scatters records into partitions as they come**, from pages of one buffer. It touches half the memory.

These changes alone, on the whole grid: `assay lab bench local` before and after, alternately on an idle machine. The
median and range of three seeds, all with the right root:

| | Before | After |
|---|---|---|
| `trusted_cpu_vs_kmc` | 0.51 (0.49-0.53) | 0.38 (0.37-0.38) |
| `cpu_vs_kmc` | 1.19 (1.13-1.24) | 0.94 (0.93-0.98) |
| `wall_vs_kmc` | 0.70 (0.68-0.73) | 0.58 (0.57-0.60) |
| `reference_cpu_vs_kmc` | 0.38 (0.36-0.38) | 0.32 (0.32-0.36) |
| Notaries' CPU-seconds | 10.4 (9.6-10.5) | 7.4 (7.4-7.7) |
| Workers' | 14.4 (13.3-15.2) | 12.1 (11.7-12.5) |

That is short of a quarter for the trusted nodes, and of a half for all. Seals are now about a tenth of KMC's time, and
the three kernels a fifth. The rest is moving, hashing and storing the bytes, and running tasks again.

Tried and dropped, as none moved its stage by more than 3%: a hash table that is never cleared; adding up equal
records without a branch; tables half and four times the size; partitions and batches of other sizes.

Not built. *Merging equal super-k-mers before the cipher* needs a look-up for each, to save part of 0.4 s, and at full size
a part has next to no repeats. *One value for both copies of a k-mer* saves 8% of the blocks, and takes the bucket
out of the item. *Giving tables the shards' paths* would make the graph's seal a comparison of hashes, but only by having
the notary do the graph's work. *Counting a super-k-mer at a time* against a heavier one I put at 0.15 s of the shuffle's 2.6.

## One source for every processor

A difference between two PCs convicts one of them, so there are no hand-written intrinsics. Plain loops are compiled
four times (baseline, SSE4.2, AVX2, AVX-512) and chosen at run time, and a test holds all four to the same bytes. ARM runs
the baseline source, and has not been tried. The compiler needed watching:

- `array::map` was not inlined into the vector loop. It took 14% of all the time, and kept the loop scalar.
- Given a loop over 24 known indexes, it simplified each lane in its own way and could no longer join them. Hiding
  the indexes behind `black_box` cured that.
- The cipher's loads were not inlined until its caller was built as one codegen unit.

## What paid

- **Linking** looked up both junctions of every k-mer, and was the largest cost. K-mers arrive mostly in path order,
  so a pass that only leaves marks now proves most junctions unbranched. With the same sort, that took the tables'
  linking from 3.9 s to 1.4.
- **Runs of one base** have a minimizer for every junction. They are scanned once and weighted, and settled ties are
  remembered. Before the latter, reads with a hot k-mer were slower to scan than even ones.

## What did not

- Chunks of 2,048 bases and hash tables half the size, to fit the first-level cache: no change.
- My first estimate for the whole was 7 s. It counted cycles for an idle core, and the first version took 23.
