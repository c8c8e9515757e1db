# Where the k-mer kernels' time went

The machine was shared and heavily loaded, and the same binary varied by half from one minute to the next. So
small changes were compared by running both versions *at once on one core*, which repeats to about 2%. Seconds
below are for 450 Mbases on one thread, from different minutes: read them as a trend.

| | Tally of reads | Count | Shuffle | Its seal | Graph | Its seal |
|---|---|---|---|---|---|---|
| First version | 4.2 | 4.6 | 6.1 | 5.1 | 1.2 | 1.4 |
| Vector scan, spaced anchors | 2.9 | 3.4 | 5.5 | 3.7 | 1.1 | 1.2 |
| Stretches, radix sort | 1.8 | 2.8 | 3.1 | 1.9 | 0.8 | 0.8 |
| Now, variants included | 1.4 | 1.9 | 2.7 | 1.9 | 0.6 | 0.7 |

Cutting takes 0.6 s. Run in turn with KMC on the same file, `assay reference` took 5.7 and 6.1 s of CPU against
21.3 and 21.7, and 440 MB against 2 GB. The three tallies and seals are about a fifth of KMC's time.

## One source for every processor

A difference between two PCs convicts one of them, so there are no hand-written intrinsics. Plain loops are compiled
three times (baseline, AVX2, AVX-512) and chosen at run time, and a test holds all three to the same bytes. ARM runs
the baseline source, and has not been tried. The compiler needed watching:

- `array::map` was not inlined into the vector loop. It took 14% of all the time, and kept the loop scalar.
- Given a loop over 24 known indexes, it simplified each lane in its own way and could no longer join them. Hiding
  the indexes behind `black_box` cured that.
- The cipher's loads were not inlined until its caller was built as one codegen unit.

## What paid

- **Linking** looked up both junctions of every k-mer, and was the largest cost. K-mers arrive mostly in path order,
  so a pass that only leaves marks now proves most junctions unbranched. With the same sort, that took the tables'
  linking from 3.9 s to 1.4.
- **Runs of one base** have an anchor for every junction. They are scanned once and weighted, and settled ties are
  remembered. Before the latter, reads with a hot k-mer were slower to scan than even ones.

## What did not

- Chunks of 2,048 bases and hash tables half the size, to fit the first-level cache: no change.
- My first estimate for the whole was 7 s. It counted cycles for an idle core, and the first version took 23.
