# Unitigs of a result of any size

**Shards are read once, and their paths are joined in a sweep over hashed bins on disk.** Memory is what `--memory` says, and the output does not depend on the plan or the threads.
[docs/performance.md](../docs/performance.md#after-counting) has the current figures. This page was written afterwards, from the commits and from new runs, so most small steps have no figure of their own.

## The problem

`export gfa` held the whole graph in memory. An independent review measured 2.6 GB for 327 million k-mers, which is 2.3 TB or more for the 300 billion of a full-size job.

## Options

| Option | |
|---|---|
| Join on the grid, in about twelve sealed rounds | Not built. The review's model refused all of 208,010 lies, but it estimated that the notaries would spend 1.5 to 3 times the CPU of doing the whole job themselves. A unitig of 10 Mbases needs 32 to 34 rounds, and a job has 32 stages. |
| Sweep the shards in order, with an inbox for each | The review's spike took 28 s and 0.19 GB for 125 million k-mers, against 18 s and 1.1 GB. It is one thread, and all long unitigs end in the last inboxes: an estimated 30 GB of memory at full size. |
| **Sweep bins of a hash of the chains' open ends** | Bins are even whatever the genome, so threads take neighbouring ones, and one that is too large is split again. |

Three things make the last one work.

- **Junctions are settled while a bucket is read,** since all k-mers of a junction are in one bucket. After that each open end has exactly one partner, and no bin can see half of a branch. The review's first spike lost a quarter of its unitigs that way, with all totals intact.
- **A chain that reaches a bin just after its turn is left for another, far smaller sweep.** So threads never wait for each other. Unitigs are sorted by a hash of their first k-mer before they are numbered, so who was late never shows.
- **A long chain's bases stay on disk,** in a rope. A record is at most a kilobyte, so a chromosome is joined as cheaply as a read.

## Steps, kept and lost

| Commit | |
|---|---|
| "Print mean abundances without the general float formatter" | Kept. The formatter took ten times as long for each number. |
| "Sort a batch of unitigs by counting, as its keys are even"; "Look each end up once, and without branches, when joining chains"; "Copy the usual chain of four words without a call" | Kept. Their gains were not recorded. |
| "Try fewer bins, split again into batches that fit a core's cache" | **Lost,** and removed by "Go back to many bins". The guess was that cache misses in the outboxes cost more than a second pass. Splitting every bin again tripled the time in the kernel. |
| "Leave the middle bases out of a short chain's record" | Kept. Scratch files shrank by a quarter. |
| "Read larger sections for unitigs, to take the bins' locks less often" | **Lost,** and removed by "Go back to sections of one size". It gained nothing that could be measured. |

## Measured

One core of a busy AMD EPYC, with 1 MB of L2 cache. The results are `metagenome` reads with `--min-count 1`, printed as FASTA with `--memory 1GB`.

| Solid k-mers | Seconds: user + kernel | For each k-mer | Memory |
|---|---|---|---|
| 35 million | 1.3 + 0.4 | 49 ns | 134 MB |
| 139 million | 6.1 + 1.1 | 52 ns | 168 MB |
| 1,110 million, with batches of up to 4 MB | 79 + 12, 82 + 12 and 75 + 12 | **78 to 84 ns** | 184 MB |
| The same with `--memory 74MB`, so batches of 0.5 MB and pages of 8 kB | 63 + 31 | 85 ns | 37 MB |
| The same with batches of 1 MB and pages of 64 kB, as now | 65 + 17 and 60 + 11 | 74 and 64 ns | 148 MB |

**Wrong guess: that time was linear.** There are at most 2,048 bins, so they grow with the result, and at a billion k-mers a batch no longer fits the cache. The run in little memory showed what splitting them gains,
and what small pages cost. "Split a bin of unitigs that would not fit the cache" takes the first without the second. The extra pass over the disk remains, and another comes with each further factor of 64.

"Try one record for all links of a unitig's end" **lost,** and was removed by "Go back to a record for each link". For 139 million k-mers it took 8.2, 7.4 and 7.8 s, against 8.3, 7.2 and 8.5 s.

From reads, `reference` takes nine tenths of the time. How the export gains from more cores has not been measured.

| 200 Mbases, k = 31, minimum count 2; seconds of CPU | `natural` | `genome` |
|---|---|---|
| `reference` | 2.7, 2.8, 2.8 | 3.0, 3.2, 3.1 |
| `export unitigs` | 0.40, 0.39, 0.39 | 0.29, 0.29, 0.28 |
| `export gfa` | 0.35, 0.35, 0.35 | 0.28, 0.29, 0.29 |
| `export gfa` of 0.4.0, in memory | 0.68, 0.65, 0.64 | 0.51, 0.49, 0.47 |
| BCALM 2 with `-nb-cores 1`, once, on a core that it shared | 65 | 64 |
| Later, alternately: `reference` and `export unitigs` together | 2.3, 2.5, 2.7 | 3.0, 2.7, 3.0 |
| GGCAT 2.2.0 with `-j 1 -e` | 12.6, 13.6, 13.5 | 12.9, 12.2, 14.7 |

GGCAT found as many unitigs: 254,235 and 43,915. It was built from its release's source with abundances and only its 64-bit hashes, at optimization level 3 where its manifest says 1. Both peers are made for many cores and larger inputs.
