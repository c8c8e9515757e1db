# Fuzzing the decoders

- **Problem.** Workers, submitters and damaged disks can hand us any bytes. A panic on them stops a node, and in the replicated log it stops every coordinator.
  Our property tests damage honest bytes blindly, and so seldom get past a decoder's first checks.
- **Decision.** Give each decoder a coverage-guided fuzz target, seeded with honest bytes, that also runs the code behind the decoder and asserts what that code promises.
  Keep the targets in the workspace, where the ordinary tests run them on their seeds.
- **Result.** 22 targets ran 49 million inputs in 2.3 hours of a shared core. They found one bug: a flipped bit in the Raft log's header kept a coordinator from starting.
  Of six planted bugs they found five, one of them only after its target was improved.
- **Status.** Current. These runs were short, so they show that there are no shallow bugs, and no more.

To repeat it: `fuzz/run 600` gives every target ten minutes. The targets are in [`crates/testing/fuzz`](../../crates/testing/fuzz/src/lib.rs).

## The targets

In every target, a panic, an arithmetic overflow or a failed debug assertion is a finding. So is an input that makes a kernel blame its own machine, since that
task would be retried for ever. *Edges* are the branches that libFuzzer saw taken, in our crates and in the parsers that they call. We did not measure what share of all branches that is.

| Target | Whose bytes | What else is asserted | Minutes | Runs, in thousands | Edges |
|---|---|---|---|---|---|
| `input-file` | A submitter: FASTA, FASTQ and BAM, plain or in gzip, bgzip, zstd, xz or bzip2; since 0.9.0 also in tar or zip | Read in slices, it gives the same k-mers as read whole. Our gzip decoder agrees with another. | 8 | 52 | 3,748 |
| `kmer-part` | A submitter: packed reads | Notary and mapper agree on whether it is valid. If it is, every honest task passes its seal. | 4 | 74 | 2,858 |
| `kmer-part`, again | The same, with [coded chunks](../read-coder.md) among its seeds. This run and the next two came later, and found nothing. | The same. | 10 | 281 | 4,015 |
| `kmer-coded-part` | A submitter: a part, for its decoder alone | It unpacks to no more than its bounds. | 10 | 10,665 | 461 |
| `kmer-part-coder` | A user: groups of reads, with any anchors | The parts that they are coded into hold just those reads. | 10 | 27 | 1,555 |
| `kmer-piece` | A mapper: its piece | Only the honest bytes pass a spot check. No piece makes an honest reducer look malformed. | 8 | 974 | 2,594 |
| `kmer-table` | A reducer: table and witness | The seal accepts it exactly if writing it again gives the same bytes. Only the honest one has the honest tally. | 8 | 645 | 2,690 |
| `kmer-shard` | A graph task: shard and digest | The same. | 8 | 1,544 | 2,042 |
| `kmer-digest` | A graph task: its digest | Like every kernel here, summarize gives the same outcome with much memory and with none. | 7 | 2,332 | 463 |
| `kmer-result` | Anybody: a downloaded result, verified, exported and queried | Only the honest files have the honest root. | 8 | 869 | 2,346 |
| `piece-stream` | A holder: a piece with its Merkle proofs, and its claimed size | The true piece comes out, or none. | 4 | 2,083 | 531 |
| `messages` | Any node: frames, piece tables, listings, client capabilities, rosters | Only what the grid signed verifies. | 7 | 7,226 | 3,492 |
| `peer-request` | A worker: a fetch capability and a query | The same. | 4 | 5,059 | 582 |
| `signal` | Anybody: a datagram for an introducer or a worker | The introducer never answers with a longer one, or at a stranger's address. It was added later, and has run only on its seeds. | | | |
| `session` | Three hostile workers: reports and inventories, through validation, the scheduler and the ledger | The honest worker is never convicted. No false sealed output is finalized. | 17 | 177 | 11,918 |
| `ledger` | Any list of log entries | A job's ending never changes. A snapshot loads as it was. | 8 | 2,899 | 6,739 |
| `submission` | A submitter: a pipeline as JSON | If it is valid, its edges agree from both ends and its files stay in their folder. | 4 | 4,819 | 5,860 |
| `pipeline-file` | A submitter: a pipeline as TOML | What the client accepts, the grid accepts. | 4 | 817 | 4,501 |
| `wasm-module` | A submitter: WebAssembly | If it is admitted, it compiles after rewriting, and gives the same outcome twice. | 8 | 855 | 10,293 |
| `receipt` | Anybody: `receipt.json` | Any changed byte is refused. | 4 | 4,224 | 2,327 |
| `sign-up` | A stranger: a request for an account | Accepted text has no control characters, and names have no markup. | 4 | 5,159 | 1,022 |
| `invitation` | A volunteer: the pasted code | It is written and read again as the same. | 4 | 5,499 | 394 |
| `release` | A download site: checksums and signature | Only the signed version and checksum come of them. | 4 | 2,115 | 330 |
| `store-pack` | A notary's damaged disk | No wrong object is served, and no intact one is lost. | 4 | 605 | 273 |
| `worker-outputs` | A worker's damaged disk | No piece table is read that was never written. | 4 | 1,273 | 162 |
| `raft-folder` | A coordinator's damaged disk: log and snapshot | It recovers a state that it once committed, or recognises the damage. | 5 | 198 | 4,732 |

The small formats had stopped gaining edges. `session`, `ledger`, `wasm-module` and `input-file` had not, so longer runs should go to those first.

**Not covered.** HTTP, TLS and QUIC themselves, and zstd's C code, which runs without coverage counters or a memory sanitizer. The code that *serves* a peer's request,
since that needs a live connection. The operator's JSON routes and the worker's local page. Raft's and the store's messages between trusted nodes, which have property
tests. Inputs over 8 KiB, and so buckets of several slices, which have [tests made by hand](../kmer-seals.md).

## What they found

redb reads the version number in its file's header before it checks the header's checksum. With one bit flipped there, it reported an old format instead of damage.
A coordinator sets damaged files aside and catches up from the others, but it refuses to start on a format that it does not know. So this one stayed down until an operator
emptied its folder. No data was at risk. A version older than any release wrote now counts as damage, and the input is kept in `regressions/`, which the tests replay.

## Planted bugs

Each was one check taken out of the product. The fuzzer started from the seeds alone, and had two minutes.

| Taken out | Target | Found after |
|---|---|---|
| A digest's hashes must be in order | `kmer-digest` | 6 runs |
| A path's first count must be in its class before its further counts are read | `kmer-table` | 2,283 runs |
| The ledger checks that a task exists | `ledger` | 3,956 runs |
| A receipt must be written in exactly our way | `receipt` | 70,031 runs |
| The scheduler checks that a task in an inventory exists | `session` | **Missed** in 23,363 runs. With better seeds, found after 6,723. |
| A variant's substitutions must ascend | `kmer-table` | **Missed**, also in 294,289 more runs from the grown corpus |

The first miss was the target's fault. A hostile worker could only edit an honest message at some offset, and the right offset was too rare. The seeds now also hold whole messages,
whose fields the fuzzer mutates directly.

The second is a limit of the method. It takes swapping two fields of 7 bits that do not lie on byte boundaries, and no new branch rewards getting halfway. The test
`a_variant_lists_its_substitutions_in_one_way` catches it. So the fuzzers add to the hand-made attacks on canonical form, and do not replace them.

## Choices

- **libFuzzer on stable Rust, without cargo-fuzz.** Coverage counters need only a few compiler flags. We give them to our own crates and their parsers alone, because libFuzzer
  scans every counter after every run. There is no memory sanitizer: it needs nightly, and we have next to no `unsafe`.
- **Seeds are made by the product's writers** at each start, so a change of format cannot leave them stale. A test fails if a seed is refused. It caught our own WebAssembly
  seed, whose seal did not read its output.
- **Hostile workers sign what they mutate.** Otherwise every mutation would end at the signature check, although a real worker holds its own key.
- **One mutation in eight inserts an extreme number.** A variable-length number near 2^64 takes ten particular bytes. That added few edges, and found nothing.
