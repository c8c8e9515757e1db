# Grouping reads in the client

- **Problem.** The first user's wait is the operator's link, and a result does not depend on the order of its reads. Reads that overlap [pack far smaller side by side](read-coder.md), and their
  mapper meets its own duplicates. But no such part exists until all 10 Tbases have been read and sorted, on 16 cores and 4 TB of disk, and an upload must still resume anywhere.
- **Decision.** The grouper stands behind the packer, and takes its plain parts. It sends one as it is whenever the grid would be idle, and deals the others' reads into 2,048 bins. A *window* of
  bins is sorted, coded and sent when the input ends, scratch is full, or the grid would be idle. The ledger records each part's window, and all else follows from the input.
- **Result.** `ocean` is sent in 0.38 of its bytes. On a busy machine binning costs about 1 ns a base, and sorting and coding 1.8, or 2.3 with bins of the size that 10 Tbases make. 104 Gbases went
  through one window in 1.2 GB of memory. The aim of 1 ns a base in all was missed.
- **Status.** Current. The code is [`tidewater/group`](../crates/programs/tidewater/src/group.rs) and [`client/upload/grouping`](../crates/nodes/client/src/upload/grouping.rs).
  [A sum](content-sums.md) checks that no read is lost.

## The design

| Choice | Why, and what else was considered |
|---|---|
| It takes plain parts, and not text. | The parser, the packer and the sum stay as they were, and "not grouped" is the old path. Parts have places that no timing changes, so a window is just a list of places. A single gzip or pipe hands its parts to three helpers. |
| The anchor is a 15-mer. | The plan said 25. [The coder's measurements](read-coder.md#what-each-choice-gains) changed that. It also fits 32-bit lanes, so plain Rust ranks 16 places at once. |
| A window of n plain parts makes n grouped ones, with equal bases. | Every rule for the sizes of parts then holds unchanged. The bins' sizes say where parts end before any is coded, so no thread waits for another's output. Cutting by coded size would need them all in order. |
| Windows depend on timing, and are recorded. | Windows that follow from the files' sizes need no record. But they cannot follow a pipe, a disk that fills or an idle link, and two huge gzip files would be read one after the other. |
| The record maps each plain part to its window. | It is bounded by the number of parts, about 37,000 for 10 Tbases, and repeating a request changes nothing. A count of parts for each slice is smaller, but following it means stopping readers, which can deadlock on pipes that share a writer, or on the decoders' slots. |
| A resumed upload parks parts that come before their window. | If they do not fit, it drops them and reads the files again. If the window itself does not fit, each reading keeps some of its bins. A pipe cannot be read again, so it is grouped anew, and some bytes are sent twice. |
| Scratch is one pool of 128 KiB blocks, in files with no names. | The next window takes each block as the last one frees it. So both may be as large as the disk, and not half of it. A resumed upload trusts nothing that was left, and pays by reading again. |
| A bin over 4 MiB is split 256 ways, through the same pool. | One level would need 700,000 bins for 10 Tbases. Sorted runs with an index of bins would need 185 million entries. |
| A hot group is split by its flank, then by a hash of each read. What is left is counted. | Poly-G and amplicons then take bounded memory, and their order is still the same on every machine. One such group is coded by one thread. |
| Only a part that is mostly long reads goes plain for its contents. | Short reads of low coverage cost the coder nothing in bytes, and cost time only if the grid is idle, when they go plain anyway. |

## What to send while the rest is binned

The rule is that the grid is never left idle. A token bucket fills at the lesser of the link's rate and the uplinks' over 2.3, which is the shuffle's size over the input's. It is emptied whenever
parts queue for the client's own line. Nothing else chooses among "all at once", "in windows" and "not at all": few cores, a slow pipe and a fast grid all show as an idle grid.

The test is 400 Mbases of `ocean` from a pipe that takes 12 s, with 12 workers and a link of 40 Mbit/s. So reading is 1.7 times as fast as the link. The machine was busy, but the link set the pace.

| While the pipe is read | Input, MB | Seconds to the result, each run |
|---|---|---|
| No grouping | 104 | 43.1, 44.8, 44.5 |
| Wait, and group all at once | 40 | 39.0, 40.1, 39.4 |
| **Send plain parts** | 77 | 36.6, 37.7, 39.0, 37.7 |
| Close a window whenever the link is idle | 66 | 36.2, 35.6 |

The other two are in "Try waiting, and small early windows, in place of plain parts".

**Small windows won this test, by 5%, and were not taken.** Each is larger than the last by the ratio of reading to sending, so the result depends on where the input happens to end. The first user's ratio is
about 10. From the sizes that windows of each share pack to, plain parts then give 0.48 of the plain bytes, and small windows 0.48 to 0.51 (estimated). Small windows gain only below a ratio of about 3,
and there the client's cores are usually what is short, while they would code every read. A client that knew that it had cores to spare could have that 5%.

**The first plain part waits** for half the time that one worker needs to send its pieces. A plain part's mapper writes nearly twice as much as a grouped one's, and where each has one part, it would
end the job later than the idle seconds do. That is reasoned, and was not measured by itself.

## When grouping cannot gain

This is one client thread and four workers on loopback, on four busy cores, with a new grid for each run.

| 400 Mbases of `ocean`, six runs each, alternately | Input, MB | Seconds to the result | Mean |
|---|---|---|---|
| No grouping | 104 | 5.1 to 6.4 | 5.7 |
| The default | 90 to 100 | 5.1 to 6.5 | 5.8 |

The aim was at most 5% longer. An earlier set of three runs each, while the machine was compiling, had 14% for `ocean` and 5% for `soil`, so the noise is larger than the aim. On a grid that had timed its lines, 99% or more went plain.

**A wrong guess:** that the grid's rates could be read once. A new grid assumes uplinks of 10 Mbit/s, and times them as its first upload begins. So the first job on loopback was all grouped, and took
10 to 12% longer (three runs each, of `ocean` and `soil`). The client now asks again, every 0.1 s at first and later every 5 s.

## CPU and memory

The `grouping` example read `ocean` as FASTA from a pipe, with four threads and scratch on a virtual disk. Times are the process's CPU, with the kernel's, on a machine with three to four runnable threads for each core.
Times differ by a third between runs, so only rows that ran at the same time can be compared.

| Ran together | Gbases | Part, MB | Bin, MB | Read alone, ns a base | Read and bin | Sort and code | Peak memory, GB |
|---|---|---|---|---|---|---|---|
| A | 1, three runs | 16 | 0.14 | 0.9 to 1.4 | 1.9 to 2.2 | 1.4 to 1.9 | 0.42 |
| A | 20 | 16 | 2.6 | | 1.9 | 1.8 | 0.99 |
| A | 20, built with 4 bins | 16 | 1,300 | | 1.6 | 2.3 | 0.85 |
| B | 4, three runs | 67 | 0.5 | 1.3 to 1.5 | 2.1 to 2.6 | 1.7 to 2.1 | 1.08 |
| B | 52 | 67 | 7 | | 2.4 | 1.9 | 1.14 |
| | 104 | 67 | 14 | | 3.2 | 2.0 | 1.23 |

These held 512 MiB of blocks in memory, which is now 256. So the cost is level up to 52 Gbases. The last row had a hashed anchor, and no small run beside it. Its binning cost a third more than that of 52 Gbases,
and it was not repeated, since the disk had filled with other work.

In a profile at 6 Gbases the coder took 27% of all CPU, finding anchors and dealing reads 9%, copying them into bins 11%, and sorting 7%. The copying is cache misses.
Finding a chunk's anchors before writing any of its reads, with prefetches, gained nothing that the noise let show.

**For 10 Tbases** (estimated): bins are 1.3 GB, as in the build with 4 bins, so each passes through scratch a second time. The window takes 2.7 TB, and 4 TB hold 11.7 Tbases. At these busy costs, 16 cores spend 10 minutes
on binning, beside reading, and 24 on sorting and coding, which the 2.2 hours of sending at 1 Gbit/s hide. The disk must take 1.4 GB/s while the input is read in half an hour, and 1 GB/s of reads and writes together while it is sent.
A slower one makes more parts go plain, or the link wait. The list of blocks adds up to 0.3 GB of memory. At 10 Gbit/s those 16 cores read no faster than the link, so nearly every part goes plain.

## What an independent check found

It killed and resumed clients, and filled and damaged their scratch, and found no wrong root, loss or hang. It found that a folder that could not be written to was called too small, that `--no-grouping` on a resumed
upload sent all again without a word, and that the manual's figure for memory was 0.2 GB too low with several windows. All three are mended.

## What is left

- **Keeping scratch across a kill** would spare a resumed upload its second reading. It would also leave terabytes behind.
- **The room and the quota** are still checked against the plain size, since nobody knows beforehand how much will go plain.
- **Sources do not exchange bins,** so each of many sources packs as a small window does.
