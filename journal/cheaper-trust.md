# Paying for grouping in the trusted side's CPU

- **Problem.** The client, notaries and coordinators used 0.84 of the CPU of `assay reference`. Grouping the reads was to add 0.11, and the aim was 0.75.
- **Decision.** A notary counts the repeats in a grouped part before it tallies them, if grouping has shrunk the part four times.
- **Result.** That saves 0.3 ns a base on `natural` reads, or about 0.025 of the share, and nothing on `ocean`. Grouping adds about 0.15. **The aim is missed, and a job that is grouped has a higher share than before.**
- **Status.** Current. The code is [`seal/repeats`](../crates/programs/tidewater/src/seal/repeats.rs). The whole benchmark was not run again in a release build.

All figures are from a machine with a load of 80 to 120 on 32 cores, on four of them.

## Where it goes

`perf` on `lab bench local --only trusted-share --share-bases 1G`, with plain FASTQ on tmpfs, in a release build from before grouping. One run, whose share was 1.13, and 0.85 with gzip. At this size and under the profiler, fixed costs and the system weigh more than in the benchmark.

| Nanoseconds a base; the reference takes 12.1 | |
|---|---|
| Notaries: the tally and the seals | 3.4 |
| Notaries: the system, of which 1.2 is clearing new pages | 3.0 |
| Notaries: BLAKE3, TLS, HTTP and copying | 1.7 |
| Coordinators. No function has over 0.12 | 2.2 |
| Client: SHA-256 | 1.2 |
| Client: the system, mostly to read the file twice | 1.2 |
| Client: parsing, fingerprints and packing | 0.8 |

Grouping adds 1.3 to 1.5 to sort and code, by the `grouping` example in a release build. A profile of a development build shows 0.5 for binning, and 0.2 for a notary's decoding. It saves some moving and storing, which was not measured.
That profile also showed that the benchmark's reads are grouped, at least at 500 Mbases, although its grid is on one machine.

## Counting repeats first

A tally is linear in the weights, and a grouped part has overlapping reads side by side. So a table of 512 super-k-mers counts equal ones, with no branch, and each passes through the cipher once. The tallies are the same bit for bit, including the sums
that bound an output's length. So notaries that do and do not count agree.

The whole tally of 400 Mbases of grouped parts, on one thread, in a release build. Nanoseconds a base, as the median (worst) of five alternate runs. They were measured with a switch in place of the test of the part's size.

| Reads, and what grouping leaves of their size | Without | With |
|---|---|---|
| `natural`, 0.17 | 2.20 (2.42) | 1.89 (2.26) |
| `ocean`, 0.38 | 1.91 (2.15) | 1.91 (2.26) |

So it helps deep reads, and not a diverse study's. The threshold of a quarter lies between those two, and was not tuned.

## What was not kept

| Option | Why not |
|---|---|
| SHA-256 of sixteen files side by side | The benchmark has one file, and it does nothing for that. `sha2` has no such mode, so it would be about 150 lines of our own intrinsics. Not built. |
| The whole tally in one pass of intrinsics | A review expected 0.08, from the first spike. [A later measurement](trimming.md#what-we-tried) found 0.03 at most, and the cipher has been [fused](seal-loops.md) since. Not built. |
| Reading a file straight into the hasher's buffers | In a model of that loop, 0.264 ns a byte against 0.290, which is within the noise and 0.004 of the share. |
| Mapping the file, to read it only once | It might save 0.04. A file that is cut short meanwhile would kill the client with a signal. Not built. |

What is left untried: scanning a group's consensus once for all its reads, the coordinators' 2 ns, and not grouping where no link is scarce. [A later run](runs/trusted-share.md) has each step beside its limit, on a quiet machine.
