# A pipeline's parts are compressed

- **Problem.** An independent check saw 120 MB of gzip kept as 462, and each auditor fetched the plain bytes again.
- **Decision.** The client compresses each part in independent blocks of 256 KiB, with zstd. The sandbox decodes a block when a module reads it, so fuel and roots are the same, and nothing is unpacked to disk.
  Notaries decode each part before they keep it, and the parts must add up to the client's [sum](content-sums.md). Such a job has version 8 of the sandbox.
- **Status.** The code is [`sandbox/packed`](../crates/programs/sandbox/src/packed.rs).

| Bytes, by the `zstd` program in blocks of 256 KiB | gzip -6 | Level 3 | Level 6 | Level 6, matches of 7 or more |
|---|---|---|---|---|
| Bowtie 2's example reads | 1,218,828 | 1,160,447 | 1,146,829 | **1,107,379** |
| Its long reads | 2,210,000 | 2,020,356 | 2,042,513 | **1,940,226** |
| 8 MB of the lab's reads | 1,325,706 | 1,395,623 | 1,351,540 | **1,270,733** |

On a running grid, two other files of 6.96 and 1.20 MB of gzip were kept as 6.91 and 1.11 MB, in place of 41.6 and 2.29. All these reads are simulated ones.

## Limits

- Inputs that notaries import, side inputs and outputs stay plain.
- A job is packed only once 99% of the workers can read that, since auditors are drawn whatever their version.
- A repeated key is known by its parts' names, so a release of zstd that compresses otherwise would make it seem another input.
