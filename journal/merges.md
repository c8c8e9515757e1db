# Adding, intersecting and subtracting results

**Results are read side by side, a bucket at a time, and written by the job's own kernels. So a sum has the root of a full recount.**
[docs/performance.md](../docs/performance.md#after-counting) has the current figures. This page was written afterwards, from the commits and from new runs.

## The problem

Nothing could add next month's reads. An independent review added two exports by hand, lost 21% of the solid k-mers and miscounted another 18%, because each half had dropped its singletons.

## Options

| Option | |
|---|---|
| Count everything again | For 1 TB added to 20 TB, an estimated 7.8 TB of volunteers' uploads, against 0.9 TB for counting the new reads alone. |
| Merge on the grid, with a seal | Not built. Checking it costs the notaries about what merging does, so a job would add only a receipt. |
| **Merge on one machine** | A k-mer's bucket depends on its bases alone, so nothing is sorted or shuffled. The price is `--min-count 1`, which triples a result, and that no grid signs the outcome. |

Results cut a full bucket into slices at different places. The join takes all counts up to the first of those cuts, and then reads on in the result that ended there.

## What is refused, and what cannot be

`origin.json` keeps the root of everything that was added in, so the same result is refused twice, also through an earlier sum. So are other k, other `--min-quality`, and a sum of results without their singletons.
It also keeps the files that were counted, from each receipt or from `reference`, so [a file that two counts share](bugs/merge-counts-shared-file-twice.md) is refused by the rule that datasets have.
A difference carries those of its first parent, and an intersection those of all. We first let both be added to anything, since a difference and its complement rightly are. But so was a difference to its own parent,
and telling those apart would take an algebra of sets. Both now need `--allow-repeats`.
Nothing proves that two files with other bytes hold the same reads. [A compressed copy](bugs/merge-misses-shared-file.md) is told by its name and its number of records.

## Steps

| Commit | |
|---|---|
| "Keep a merge of full buckets within --memory" | **A wrong guess** was that one slice of each input bounds the rows. They grew with the number of results, and three took 82 MB of 64. They are now at most a slice. |
| "Let no huge bucket hold up the other threads of a merge or a check" | Threads could run only a few tasks ahead of the one whose digest was awaited. Digests are small, so now 512 may wait. |
| "Join results by columns, and test a path's half at a time in a cut bucket" | Kept. Its gain was not recorded. |

## Measured

One core of a busy AMD EPYC, three alternating runs, in seconds. The inputs are halves of one set of reads. `kmc_tools simple union` neither links k-mers nor hashes them.

| Merged k-mers | `result merge` | `kmc_tools` | Memory | Output |
|---|---|---|---|---|
| 22 million, `natural` | 1.8, 1.9, 2.0 | 2.4, 2.3, 1.8 | 27 MB against 315 | 22 MB against 174 |
| 29 million, `genome` | 1.8, 1.5, 1.5 | 1.9, 2.3, 2.1 | 24 MB against 396 | 30 MB against 235 |
| 139 million, `metagenome` | 6.7, 6.1, 8.0 | 12.5, 13.3, 12.6 | 24 MB against 1,626 | 131 MB against 971 |
| 1,110 million, from eight results; one run | 44 | | 28 MB | 1,015 MB |

The aim was twice the speed of `kmc_tools`. Small results miss it, since their two million buckets have a dozen k-mers each, and the format has every bucket hashed.
Their profile is flat: no function has over 14%, and BLAKE3 has 12%. Nothing was changed for them.
