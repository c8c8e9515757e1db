# The trusted share, step by step

- **Question.** The trusted share had risen to 1.05, where the aim is 0.75. Which steps are far from their limits?
- **Answer. The aim is missed.** The share was 0.90 to 0.97 with plain reads, against 1.02 to 1.11 before. But most of that is noise in the reference: the trusted side's own seconds fell by 2%.
  The real gains are at full size: [a cheaper seal](../path-sorter.md), and [no packing on a fast link](../packed-witness.md#not-on-a-fast-link).

The figures are from a virtual machine that ran nothing else, with 32 cores of Zen 3, which has no AVX-512. Its host had other tenants, and the same work varied by a quarter.

## The share
`lab bench local --only trusted-share` on tmpfs, with seeds 421 to 423. Commit ff67251d and "Bring back the prototype of a seal that reads no witness, and count repeats before its tally" ran in turn. No node calls that prototype. Every root was right.

| CPU-seconds for 2 Gbases | Before | After |
|---|---|---|
| Plain: the client | 9.9, 12.0, 10.1 | 11.0, 12.1, 10.6 |
| Notaries | 18.5, 21.2, 17.0 | 17.5, 20.0, 15.5 |
| Coordinators | 1.9, 2.5, 1.8 | 2.0, 2.5, 1.8 |
| The reference | 27.4, 34.5, 28.3 | 32.1, 35.5, 30.9 |
| **The share** | 1.11, 1.03, 1.02 | 0.95, 0.97, 0.90 |
| **The share with gzip** | 0.87, 0.85, 0.80 | 0.78, 0.81, 0.92 |

The later build's reference took 27.5 to 29.2 s on other reads of that size, and its workers took no longer than before. So we take its 32 s for noise, and **claim no gain in the share.**

## Each step, and its limit
One profile of each process, on that job, before the change to the cipher below. Times are in ns a base, where the reference takes 14. Under the profiler they add up to 17, and without it to 14.5. The limits are estimates, for 3 GHz.

| Step | Takes | Limit | Why |
|---|---|---|---|
| Client: SHA-256 | 1.35 | 1.35 | 2.1 bytes a base, at two cycles each |
| Reading the file, once to parse and once to hash | 1.55 | 0.8 | One reading |
| Parsing, fingerprints and packing | 0.7 | 0.3 | Four passes, at 10 bytes a cycle |
| Grouping and coding, of the reads that were grouped | 0.6 | 0 | No link is scarce |
| The content sum, in the client and again in a notary | 0.5 | 0.2 | 40 cycles a read |
| Notaries: decoding grouped parts | 0.1 | 0 | |
| The scan, with its ties | 2.2 | 0.9 | 60 operations in 16 lanes, and 15 cycles a super-k-mer |
| Making and adding up the tally's items | 2.0 | 0.5 | 0.86 items a base, at two cycles |
| AES | 1.3 | 0.7 | Ten rounds, four at a time |
| Seals of small buckets, half of it decoding | 2.05 | 0.8 | 0.13 items a base, at 20 cycles |
| BLAKE3 and TLS, with the copies and the close | 0.65 | 0.4 | A cycle a byte, for each pass |
| Spot checks; summarize | 0.05; too little to see | | |
| Copying, and the rest of the system | 2.6 | 0.5 | Each byte moves about six times |
| Coordinators | 1.0 | | No function has over 2%, apart from waking threads |

Without the coordinators the limits add up to about 6.5, or 0.46 of the reference. No one step is more than 0.15 of the share above its limit, so 0.75 needs at least three of them to get near it.

## AES in vectors of 256 bits
The fused cipher needed AVX-512, so this processor took the portable path, although it can encrypt two blocks at once. The same loops are now compiled for both widths. We expected that to save 1.3 ns a base.
Notaries took 0.5 to 0.75 less with plain reads, and between 1.0 less and 0.95 more with gzip. So the gain is likely, and within the noise. Every earlier profile was from a machine with AVX-512, which hid this.

## Grouping where no link is scarce
On loopback the timed uplinks are 400 MB/s, so the rates do say "plain". But about a third of the reads were grouped, by the notaries' stored bytes. We put that down to the other rule: parts queue for the notaries' cores, and the client takes any queue for its own line.

| All trusted CPU-seconds for 2 Gbases | `--no-grouping` | The default | A link of 400 Mbit/s, so that most is grouped |
|---|---|---|---|
| `natural` | 30.0, 30.3, 27.9 | 30.5, 28.7, 28.8 | 32.5, 33.7, 31.5 |
| `ocean` | 38.6, 38.8, 42.6 | 40.7, 47.0, 46.0 | 44.6, 56.6, 48.1 |

**A wrong guess:** that this was a tenth of the benchmark's share. For `natural`, notaries save what the client spends. For `ocean` it does cost 5 to 21%.

**It is not mended.** No rate that the client has tells a full line from busy notaries: on loopback it sends an estimated 20 to 25 MB/s for each of its cores, and the first user with four cores would send 31. A notary could say how long it took to receive each part,
which would. But a client on its own machine groups with idle cores, and so relieves notaries that are the limit.

**Many sources gain little.** One 171st of `natural` reads packs to 0.71 of its size, and one 342nd to 0.78, where the whole packs to 0.17. That was measured on shares of 1 Gbase. The client does not know this beforehand, so such sources should use `--no-grouping` on a fast link.

## Not tried
- Reading a large file once, whole, if it is to be hashed. That would save 0.05 of the share, but one thread would then parse it.
- The scan and the tally's batches in intrinsics for AVX2. They are the furthest from their limits.
