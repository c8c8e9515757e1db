# A trial of the seal with no witness

- **Question.** Does [this seal](../seal-without-witness.md) take a fifth off `tidewater-1g`, with a trusted share of at most 1, and lose nothing on reads with few singletons? It was to be built only if so.
- **Verdict. The time passes, and the share does not, so it is not built.** The wait falls by 27% at full size, if shards travel packed. [Measured](#the-trusted-share) on plain FASTQ, the share is then **0.80, 1.01 and 1.10** in three turns, and 0.81, 0.96 and 1.08 with today's witnesses.
  With gzip it is 0.71 to 0.88. If shards travel as they are stored it is 0.68 to 0.96, but the wait falls by only 18%. Reads with few singletons wait 8% less, for about the same CPU.
- **Next.** Proofs cost the trusted side what witnesses do, within 6%. So the gate now turns on the steps that both have, which must get [about 3 ns a base cheaper](trusted-share.md#each-step-and-its-limit). Then build [the plan](#what-is-left-to-build).

The code is in history. "Prototype a seal that reads no witness" has the prototype, with `tidewater/examples/sumcheck.rs`. "Simulate proofs in place of witnesses, under a scheduler that paces reducers" has the simulator's stand-in, which was run on top of "Simulate a client that groups its reads".
"Bring back the prototype of a seal that reads no witness, and count repeats before its tally" has it on the kernels of version 7, with `scripts/measure-proofs`.
**But for the trusted share, all CPU times are from a Zen 5 machine at a load of 60 to 180 on 32 cores.** The same work varied by up to a factor of two.

## The field
Nanoseconds for a multiplication with about 124 bits of field, in four chains, at best. Plonky3 is version 0.3.

| | No vectors | AVX2 | AVX-512 |
|---|---|---|---|
| Plonky3: four runs in KoalaBear | 3.9 | 1.0 | 0.6 |
| Plonky3: KoalaBear's extension of degree 4 | 9.3 | 2.3 | 0.9 |
| Plonky3: Goldilocks' extension of degree 2 | 3.6 | 3.8 | 1.6 |
| Four secret primes, in one vector of 256 bits (chosen) | | 1.4 | 1.0 |

Plonky3 is quick enough, but does not fit. It chooses its vectors when it is compiled, and we ship one program for all processors. Its primes are public and small, so a liar could wrap the sum.
Against that one would weigh each item by a further random polynomial, which raises the degree, and send counts over 2^31 to the witness. Secret primes need neither, and their multiplication is five instructions.

## The tally
Nanoseconds a base, on 1 Gbase of `ocean` in parts of 64 MiB, with 4,000 cells. Each is the median of three turns, and includes the scan. A base has 0.86 copies of k-mers.

| | With AVX-512 | Held to AVX2 and AES-NI |
|---|---|---|
| The scan alone | 1.1 | 1.5 |
| Today's AES tally | 2.1 | 2.7 |
| The new tally, with its bins and checksums | 4.1 | 5.6 |
| Both, as the seal needs | **5.1** | **6.3** |

So it adds 3.0 to 3.6 ns a base, three times what AES does. With 32 cells it adds 1.6. The keys of 4,000 cells take 0.3 s and 86 MB, and the bins 33 MB for each thread.

**A wrong guess.** We expected 1.2 ns, from counting multiplications. They are under half of the time: the rest is the bins, which fit no cache, and the tables' indexes. Working those out ahead with `pdep`, and prefetching the bins, gained nothing that we could measure.
[Counting a grouped part's repeats first](#the-trusted-share) saves a third of that. Not tried: two primes of 50 bits with IFMA, and sixteen super-k-mers to a vector. Both need AVX-512, which our quiet machine lacks.

## The prover and the check
The first reducer of 20 TB of `ocean`, of 4,000: 2.5 Gbases, 661 million distinct items and 100 graph tasks, made by the real kernels of version 6. The proof passed.

| | |
|---|---|
| The prover, on one core | 83 s: 21 to decode and sort, and 62 for 57 rounds. That is 125 ns an item, and 34 a base. The reducer and its graph tasks took 51 s. |
| Its memory, beside its inputs | 328 MB, of a default core's 1 GB |
| Its scratch | 2.6 GB of a default 20, read seven times. It was in memory here, and a slow disk would add minutes. |
| The proof | 32 bytes a round, and 16 back |
| The notary, on shards as they are stored | 7.3 s, against 15.4 with plain witnesses |
| The reducer's check of its pieces | 2.6 s, of which decoding is 2.5 |

`soil` has 1.75 times as many items for each base, which take as long each, and the same memory. The first prover took 598 ns an item: one closure was not inlined, so each vector instruction in it became a call.

The prototype sorts a bucket in memory, takes a reducer to be one cell, and divides by its secret primes. None of that will do in a product.

## Lies
Real parts, mappers and shards, with k of 11, 13, 21 and 31: 130 reducers, each with its own key and three graph tasks. A liar proves once from the true reads, and once from those that would make its shards right.

| | Tries | Outcome |
|---|---|---|
| The truth | 390 | All passed |
| Lies that keep every total: a count moved, split or raised; two weak k-mers made one solid; a k-mer replaced or moved to another bucket; halves moved between digests; a proof broken off | 2,206 | No run accepted any |
| Lies that change a total: a border's copy dropped, a side changed, no solid k-mers, a count raised by 2^63, halves that wrap | 1,820 | Refused before the first round |
| A k-mer listed twice | 166 | Malformed |
| A number beyond its prime | 130 | Refused |
| Counts whose squares add up to a prime that the liar was told | 2 | That run accepted, and the other three did not |
| **A lie under a key that is used again** | 130 | **All passed,** as the argument says they must |
| Mappers' false pieces, and true ones | 1,380 and 1,820 | The checksums differed for all of the first, and none of the second |

Not mounted: a k-mer in two slices, and anything that needs a ledger. No lie was aimed at a cut bucket, though the large honest proofs had many.

## Bytes
Bytes a base that notaries fetch at 20 TB, by `full_buckets` on 64 buckets. The last row is the packed witness's writer, given the solid k-mers alone. No kernel writes that piece yet.

| | `ocean` | `soil` | The seal's ns a base, for `ocean` |
|---|---|---|---|
| Today: one packed witness with both classes | 0.140 | 0.253 | 8.7 to 12.1 |
| A proof, and shards as they are stored | 0.087 | 0.140 | 3.0 |
| A proof, and packed shards | 0.057 | 0.092 | 5.2 to 6.8, and an estimated 0.6 for the extensions |

## The wait
Simulated, with liars, churn, a client that groups, copies of the input in the fleet, and reducers that the link paces. Grouped input is taken as 0.102 bytes a base and its shuffle as 0.33, and for `soil` as 0.17 and 0.48.

    profile tidewater-1g-tenth 101 --assume-bytes 0.102 0.33 0.083 0.057
    profile tidewater-1g-tenth 101 --assume-bytes 0.102 0.33 0.14 0.057 --proofs 68 3 1

The stand-in adds twice the prover's measured time to the graph tasks. A seal also reads the whole witness if it is not the reducer's first, if a false shard was ever committed, or in 3% of the rest. A spot check that misses nothing stands for the checksums.
It leaves out the prover's scratch, the rounds' place in the scheduler, and the notaries' further CPU. The fullest disk had 17.6 GB of 20 without that scratch.

| Hours, on seeds 101 to 103 | With witnesses | With proofs | Gain |
|---|---|---|---|
| **`ocean` at full size,** seed 101 | 6.46 | 4.69 | **27%** |
| A tenth of it | 6.92, 6.28, 6.22 | 4.48, 4.48, 4.35 | 35, 29, 30% |
| The same, with shards as they are stored | | 5.10, 5.15, 5.12 | 26, 18, 18% |
| `soil` | 11.3, 11.0, 11.3 | 7.1, 7.1, 6.9 | 37, 35, 39% |
| A quarter of `ocean`'s weak bytes, and all else the same | 4.77, 4.85, 4.76 | 4.43, 4.43, 4.34 | 7, 9, 9% |
| A tenth of the workers lie as mappers (two seeds) | 6.70, 6.24 | 4.31, 4.35 | 36, 30% |
| The same, with no checksums | | 4.36, 4.84 | 35, 22% |

On seed 102, a prover five times as slow gives 4.70. If 10% of proofs are broken off it is 4.72, and with 25%, 5.23. **If all are, it is 10.05,** far worse than today: the solid k-mers then cross twice, and the stand-in does not pace for that. So a job must give up proofs when many fail.

Before reducers were paced, and with an earlier stand-in, the gains were 25, -10 and 27%, and with few singletons 6, -8 and 7%. In the two losses notaries ran over twice as many tasks. We did not find out why.

## The trusted share
No grid can run a full-size job here, and none has run with the prototype. So this is a sum of steps, and each was measured three times. The machine had 32 virtual cores of Zen 3, with no AVX-512, and ran nothing else. Its host had other tenants.

- **Seals, reducers and graph tasks** ran on one thread, on the same 256 buckets of 20 TB, which stand for 1.2 Gbases. A proof's seal is the notary's whole check, and restores the shard if that is packed. Its proofs passed in an earlier session.
- **The proofs' tally** is what it adds to a notary's work on 1 Gbase of grouped parts, with 4,000 cells.
- **The client, the coordinators and the rest of the notaries** are a real grid on 2 Gbases, behind 400 Mbit/s, so that most reads are grouped. That job's own seals were timed apart, and taken off.

| ns a base: the median, and the range | `ocean` | `natural` | `soil` |
|---|---|---|---|
| The client, on plain FASTQ | 8.0 (7.3-9.2) | 6.8 (6.6-7.5) | 8.8 (7.5-9.0) |
| Notaries, apart from seals | 6.8 (6.7-8.6) | 5.0 (4.7-6.0) | 9.4 (8.8-10.7) |
| Coordinators | 1.4 (1.4-1.8) | 1.0 (0.9-1.1) | 2.1 (1.8-2.3) |
| The seal of a packed witness | 10.9 (9.4-11.7) | 5.7 (4.7-6.0) | 16.2 (14.9-16.3) |
| The seal of a plain one | 7.5 (6.2-8.6) | 3.5 (3.3-3.5) | 10.6 (9.4-12.6) |
| The proofs' tally, as first written | 4.4 (4.1-5.6) | 4.3 (4.1-5.2) | 4.6 (4.4-5.6) |
| The same, with repeats counted first (used below) | 2.8 (2.7-4.4) | 2.1 (1.8-2.1) | 5.4 (4.1-5.7) |
| The seal of a proof, with packed shards | 7.9 (7.1-8.3) | 3.9 (3.0-4.1) | 11.9 (11.3-12.7) |
| The same, with stored shards | 4.1 (3.3-4.4) | 2.1 (1.6-2.1) | 5.5 (5.3-5.9) |
| The reference: reading and mapping 1 Gbase, and those buckets | 28.2 (26.7-33.2) | 19.3 (16.4-23.7) | 34.9 (34.3-42.3) |

| The share, in each turn | `ocean` | `natural` | `soil` | `ocean` as gzip |
|---|---|---|---|---|
| Packed witnesses, as today | 0.81, 1.08, 0.96 | 0.82, 0.87, 1.19 | 0.90, 0.96, 1.05 | 0.73, 0.82, 0.83 |
| Plain witnesses | 0.69, 0.96, 0.88 | 0.73, 0.80, 1.04 | 0.77, 0.80, 0.94 | 0.61, 0.70, 0.75 |
| **Proofs, and packed shards** | **0.80, 1.10, 1.01** | 0.84, 0.88, 1.21 | 0.96, 0.99, 1.06 | 0.71, 0.84, 0.88 |
| Proofs, and stored shards | 0.68, 0.96, 0.87 | 0.76, 0.81, 1.08 | 0.79, 0.80, 0.89 | 0.60, 0.70, 0.75 |

The share is defined by the worse of plain and gzip, and its median there is 1.01. The sum of the steps' medians gives 0.94. **We do not count that as a pass,** since the noise is larger than the margin, and the errors that we know of mostly flatter it:

- The three kinds of reads were timed at once, which slows the reference more than it does the real grid's steps. In an earlier session the reference took 23.0 to 26.0 for `ocean`. Its seals and its reference, with these other steps, give 1.06.
- Scratch space and stores were in memory, and the network was loopback. Bins of full size add about 0.5 to the client, and [on 56 machines](../where-time-goes.md) notaries took 22 in all, where these steps give 18.
- On the other side, the reference would spill to disk, a small job's coordinators have fixed costs, and its notaries fetch 0.2 bytes a base where proofs need 0.055.

**Counting repeats first** shares the table that [the AES tally has](../cheaper-trust.md#counting-repeats-first), and costs each super-k-mer one more multiplication, by its weight. The tallies are the same bit for bit. It does not pay for `soil`.

**A wrong guess.** We had estimated that proofs cost 2.4 ns more than witnesses with a quarter of the singletons. For `natural` it is 0.2 to 0.4, now that repeats are counted. A small job would still pay for the tally and gain nothing, so **only large jobs behind a scarce link should have keys.**

Packing half of the shards should give about 22% and a share of 0.94. That is only the middle of two rows, and was not run.

## What is left to build
In this order, off by default. Lines are estimates, without tests. Steps 1 and 2 can show the share on real processes before anything decides finality.

| | Where | What | Lines |
|---|---|---|---|
| 1 | `tidewater/src/seal/proof/`: `field`, `key`, `tally`, `checker`; `stage/prover.rs` | The prototype, with no division by a prime, a portable prover, the `Sorter` for hot buckets, and several cells to a reducer. `Seal` gets `open_proof`, and `Program` gets `prove`. | 1,100 |
| 2 | The notary's `tallies`, `tally_keys`, `tally_groups` and `caches` | A second kind of tally, of 48 bytes a cell, from the same scan, named by the seed. A cache of keys. | 300 |
| 3 | `tidewater/src/stage/packed_witness.rs`, and the plan | A fifth piece with the packed solid k-mers. **That is a new version of the kernel.** Better, if it costs few bytes: weak k-mers as variants of that piece, so that a failed proof sends nothing twice. | 150 |
| 4 | The ledger's `open_upload`, `job`, `cold_start`, and a new `work/proofs.rs`; a new format | `Upload::proof_seed`. For each job the spent cells, the live tries and the proven roots. The entries `BeginProof` and `EndProof`, and `Finding::Proved { nonce, statement }`. | 350 |
| 5 | The protocol; a new `notary/src/service/proof.rs`; the runner's `peers` | `Assignment::may_prove`. One stream from the notary to the worker, under the seal's ticket: `Prepare`, `Ready { shares }`, `Open { primes, weights }`, and then `Round` and `Challenge` in turn. The worker's prover takes a core and scratch like a task. | 550 |
| 6 | The scheduler's `seals`, `inflow` and `backstop` | A try that waits for rounds holds no place on the link: about 200 wait at once, with 200 MB each on the notaries' disks. Its deadline. Broken proofs by account, and giving up for a job. | 250 |
| 7 | The runner's `attempt`, and the notary's `service/mappers` | Checksums and their key for a reducer that has all its pieces, and `Report::PiecesDiffer`. This step can wait: it gained 1 and 10% under heavy attack. | 300 |
| 8 | The simulator, the lab's liars, the receipt and the guarantees | Real tries in place of the stand-in, with a checker that no key is ever revealed twice. Which seal proved the result. The assumption about images of memory. | 400 |

Its tests must mount every attack on [the joint seal](../joint-seal.md), the lies above, a k-mer in two slices, and a second try: by the same prover, a second notary, a new leader, and both rollbacks that the checks found.
One question of theirs is open: whether a recovered leader can write before it has applied its own term's first entry.
