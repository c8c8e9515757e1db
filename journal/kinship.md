# A pipeline that is worth a grid

- **Problem.** Counting k-mers is so light that checking it costs half as much as doing it. Nothing showed that seals can save the trusted side real work.
- **Decision.** All-pairs genetic distance from a PLINK file, cut into tiles, with Freivalds' test for each tile, implied during the upload.
- **Result.** It gives PLINK's figures, at about 1.1 runs a task with 2% liars. With no audits and 9 workers of 10 colluding, 100 jobs of 100 came out right.
  The trusted share is 0.38 at 8,192 samples, against a target of 0.15 at 16,384 by a million sites, which has not been run.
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
That run needs about 100 GB, which the machine did not have to spare.

`examples/kinship/run --colluders 100 --samples 256 --sites 4000` aims the liars at each stage in turn, and each puts one number off by one. They told 450 lies: 120 in `deal`,
297 in `compare` and 33 in `nearest`. Every one was convicted, and every root was the reference's.

## What was tried for speed

| | Before | After | |
|---|---|---|---|
| Unrolling the kernel's 15 steps by 3, and not wholly | 1.26 s | 1.07 s | kept; by 5 it is 1.14 s, and not at all 1.48 s |
| Scalar popcounts in place of SIMD | 1.26 s | 2.58 s | |
| The seal's tables as vectors | 2.6 ns a byte | 2.3 | not kept: it is a sixth of the trusted CPU, and the code was harder |
| Blocks of 512 sites in the seal, not 2,048 | 2.6 ns a byte | 3.5 | |

We guessed 0.7 ns a byte for the seal, and that it would be most of the trusted CPU. Both were wrong. In a profile of a calm job, notaries and coordinators spent 17% in the
sandbox and the rest on moving bytes, with no one function over 6%.
