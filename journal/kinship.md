# A pipeline that is worth a grid

- **Problem.** Counting k-mers is so light that checking it costs half as much as doing it. Nothing showed that seals can save the trusted side real work.
- **Decision.** All-pairs genetic distance from a PLINK file, cut into tiles, with Freivalds' test for each tile, implied during the upload.
- **Result.** It gives PLINK's figures, at about 1.1 runs a task with 2% liars. With no audits and 9 workers of 10 colluding, 100 jobs of 100 came out right.
  At 16,384 samples by a million sites the trusted share was 0.065, against a target of 0.15, in [one run](#the-full-size). It depends on the processor: one that runs the
  native kernel five times as fast would probably miss the target.
- **Status.** Current.

## The statistic

Shared variants, `XX'`, is one popcount a word and the simplest to seal. But real genotypes have missing calls, and no tool would print the same figures. So a cell
holds two counts, differing alleles and sites called in both, which is PLINK's `--distance flat-missing`. With three bit planes that is still a sum of products of one
sample's value with another's, so the test applies. `examples/kinship/run` holds every cell against PLINK 1.9.

## How to cut it

| | Shuffle | What notaries read |
|---|---|---|
| By sites: each task makes a whole matrix | a matrix for each task | all of them, or the sum with no way to find a liar |
| By tiles, with *P* panels (chosen) | *P* times the input | the input and the result, once each |
| Both | about half of that, for as many tasks | a matrix for each slice of sites |

Small tiles move more bytes between volunteers, but each lie costs a notary one tile. Mappers only slice rows, and each tile transposes its own input,
so that one routine tallies both parts and pieces.

## Two holes that the first design had

**A squared secret.** One vector *u* on both sides halves the seal's work, and is sound modulo a prime. Modulo 2¹²⁸ it is not quite: an error of 2⁶³ on the diagonal
meets *u*², and vanishes once in 2³³ tries. No test would ever show that. The diagonal now has a second, bilinear term.

**Sites where nobody is called.** They change no cell, so a mapper could pad its piece with them, pass the tally, and run its reader out of fuel, with nobody to blame. Tiles now
count their sites, and the count is tallied.

## Figures

Three seeds of `examples/kinship/run --bench --samples 8192 --sites 300000 --panels 8 --workers 50 --liars always=1 --churn 10/120 --plink-sites 4000`,
on four cores of a busy machine. Each was correct, and had one lie, in a tile.

| | Median | Worst |
|---|---|---|
| Runs a task | 1.04 | 1.11 |
| CPU seconds: notaries, coordinators, client | 15.0, 5.5, 1.5 | 18.2, 6.6, 1.6 |
| The kernel built natively, with AVX-512 | 60 | |
| PLINK, scaled up from 4,000 sites, which overstates it | about 600 | |
| Trusted share, against the native kernel | **0.38** | **0.43** |

**A lie is the largest item:** about 6 s, since a notary runs that tile in the sandbox, whose vectors are 128 bits wide against 512. The coordinators' time goes by the clock,
and so by how few cores the workers had. At 16,384 by a million sites the kernel's work is 13 times as much, the input 6.7 times, and a tile 3.3 times, so we *estimate* 0.12 to 0.2 with two lies.
That was before [the full size](#the-full-size) was run.

`examples/kinship/run --colluders 100 --samples 256 --sites 4000` aims the liars at each stage in turn, and each puts one number off by one. They told 450 lies: 120 in `deal`,
297 in `compare` and 33 in `nearest`. Every one was convicted, and every root was the reference's.

## The full size

`examples/kinship/run --bench --json --seed 1 --plink-sites 8000`, on an otherwise idle AMD EPYC with 32 cores. It has 50 workers, of which one lies and a tenth are replaced
every two minutes. **This is one run.** A second was stopped for lack of time after the grid had finished, before it printed its figures.

| | |
|---|---|
| Correct: every tile equals the native kernel's, which equals PLINK on 8,000 sites | yes |
| Lies, and convictions | 2, 1 |
| Runs a task: 382 tasks, 13 audits, 61 outputs regenerated, 1 notary run | 1.21 (target 1.2) |
| From submission to fetched result | 297 s |
| CPU seconds: notaries, coordinators, client | 214, 50, 17 |
| The kernel built natively; PLINK, scaled up from 8,000 sites | 4,325; 8,825 |
| **Trusted share** | **0.065** (target 0.15, goal 0.05) |
| Most temporary space at once | 78 GB |

**The yardstick, not the grid, is why this is under the target.** On an Intel Xeon with a 512-bit popcount, the native kernel takes 85 s for a tenth of the sites, so about 850 s for all. The same 281 s would be 0.33
of that. We had estimated 120 to 150 s, from smaller runs. Fifty busy workers shared the cores with the trusted nodes, and the notaries were reported as offline or not ready several times, which we have not explained.

Where the trusted CPU goes was measured only at smaller sizes, on the Xeon under heavy load. With 4,096 samples by 500,000 sites and no lie, notaries used 15 ns for each byte of input, half of it during the upload. The seal was 16%
of that, the operating system 38%, and no function more than 8%. At 16,384 by 100,000 sites, with one tile run by a notary, the share was 0.47. A faster seal would gain little. Smaller tiles make a lie cheaper, and were not tried at full size.
One run with 50 workers on four cores was so starved that notaries went offline and ran 51 tasks themselves.

**Disk.** With 16 panels the mappers write the input 17 times, 70 GB, and the tiles' workers fetch as much again.

| Option | |
|---|---|
| Fewer panels | Half the shuffle makes each lie four times as dear. |
| Tiles from a projective plane | By arithmetic, a quarter less for as many tasks. |
| **A worker stores repeated writes once** (chosen) | Mappers write each panel's batch to every tile that needs it, so they hold about one copy of the input. No change to the kernels' interface. |
| **A disk limit for each worker** (chosen) | Otherwise each fetches the input of up to 12 tiles before it runs one. |

We expected 50 GB from the two, and got 78. Most of the rest is probably tiles' inputs, at 0.5 GB each. The scheduler still counts an output at its full size.

With the new batches, `--colluders 100` was run again: 462 lies, and 100 jobs of 100 caught one and came out right.

## What was tried for speed

| | Before | After | |
|---|---|---|---|
| Unrolling the kernel's 15 steps by 3, and not wholly | 1.26 s | 1.07 s | kept; by 5 it is 1.14 s, and not at all 1.48 s |
| Scalar popcounts in place of SIMD | 1.26 s | 2.58 s | |
| The seal's tables as vectors | 2.6 ns a byte | 2.3 | not kept: it is a sixth of the trusted CPU, and the code was harder |
| Blocks of 512 sites in the seal, not 2,048 | 2.6 ns a byte | 3.5 | |

We guessed 0.7 ns a byte for the seal, and that it would be most of the trusted CPU. Both were wrong. In a profile of a calm job, notaries and coordinators spent 17% in the
sandbox and the rest on moving bytes, with no one function over 6%.
