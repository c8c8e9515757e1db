# Trimming the trusted side's CPU: what we tried, and why little was kept

- **Problem.** On 2 Gbases of gzip, the client, notaries and coordinators together used 0.85 to 0.9 of the CPU of `assay reference`. The aim was 0.65, from a fused tally,
  cheaper file writes, fewer wake-ups, bulk data off QUIC, and no check of models in the witness.
- **Decision.** Only the move from QUIC to HTTPS stays, which was made for other reasons. Each of the rest gained too little to measure or to pay for, or was unsound.
- **Result.** About 0.8, from 0.85. **The aim is missed.** On plain FASTQ the share has not moved, because the client now also computes each file's SHA-256.
- **Status.** [A later round](seal-loops.md) kept two of these after all: the fused cipher, and the check of links in separate loops.

## Where it stands

Release builds, alternately, on three cores of a machine whose load was 60 to 110 on 32 cores. The same run varies by a tenth there, so read no more than that from these.
Three notaries on ext4, eight workers, `natural` reads. CPU-seconds.

| Three runs each | Client | Notaries | Coordinators | Reference | Share |
|---|---|---|---|---|---|
| 4d8dca2 | 3.1 to 3.9 | 14.3 to 16.1 | 2.5 to 2.9 | 23.3 to 24.8 | 0.84, 0.85, 0.98 |
| All on HTTPS | 3.5 to 3.9 | 12.3 to 14.1 | 1.9 to 2.3 | 22.4 to 27.1 | 0.73, 0.77, 0.83 |
| And the two changes to memory below | 3.8 to 4.5 | 12.4 to 13.9 | 1.9 to 2.2 | 22.4 to 26.7 | 0.75, 0.81, 0.85 |

`assay lab bench local --only trusted-share --seed 7`, on tmpfs, once each, gave 0.85 for the first row and 0.76 for the last, with the right roots. For plain reads it gave
0.89 and 0.90: the client went from 2.2 to 5.6 s. With gzip, SHA-256 is 0.6 s of the client's profile, and a plain file has five times the bytes.

The tally and the seals are about 9 s of the notaries' 13. With the client's 4, that is 0.55 before a notary has moved a byte or a coordinator has woken.

## What we tried

| | Measured | Why it was not kept |
|---|---|---|
| **The cipher fused with its neighbours.** Names, AES and sums in registers, with AVX-512 intrinsics, and the same tallies bit for bit. | Against the scan in the same profile, that step went from 0.96 to 0.85, which is 4% of the tally. By the clock, no gain in three runs. | It is under 0.01 of the share, for 100 lines of `unsafe`. The `aes` crate already runs near the processor's limit. |
| **The whole tally in one pass,** as [a spike in C](kernel-cpu.md#what-we-did-not-keep). | 1.2 to 1.4 ns a base on this AMD EPYC, against our 1.85, of which ties and reading are 0.3. | The spike has no ties, one read length, narrow sums and no [squares](output-limits.md). So 0.03 of the share is the most that a second scan in intrinsics could gain. Not built. |
| **Chaining visits in three loops** in the check of links, so that no store's address waits for a load. | 0.749 s against 0.757 for the tables' seals. | No gain. |
| **Keeping spare copies of the input out of the page cache,** with `posix_fadvise`, and **keeping upload buffers** for 5 s. | The table's last row. | No gain. |
| **Direct writes.** | In a loop outside the program: 0.16 ns a byte to write and delete, against 0.43. But the first read then costs 0.35, against 0.04. | Half of the copies are read at once. For the rest it would save about 0.15 s, and the store would need its own code for durable files. Not built. |
| **Small Raft batches 100 ms apart,** in place of 25. | Coordinators took 2.1 and 2.2 s, against 2.9 and 3.0, in a development build. | 0.02 of the share, and each of a small job's commits would wait up to 75 ms longer. |
| **One runtime thread** in each process. | Coordinators took 1.9 and 2.0 s, against 2.1 and 2.0. | No gain, as [before](trusted-cpu.md#what-failed). |

An idle grid's three coordinators use 32 ms a second, and its notaries 18, in a development build. So timers are about half of the coordinators' cost in this job, and commits most of the rest.

## The witness's models must be checked

No task reads a table's witness, so it looked safe to accept one in any spelling, and save about 0.5 s. It is not. The witness is part of the table's root. A reducer could
have a respelled table sealed, and then let it be lost. The honest table that replaces it has another root, and passes the seal too. The ledger rightly takes two sealed
outputs of one task for an unsound seal, and fails the job (`sealed`, in [`ledger/work/proof`](../crates/core/ledger/src/work/proof.rs)). That is by reading, and we did not run it.
One worker could then end any job, unless the code that decides finality learned to compare parts of outputs. Half a second does not pay for that.

## A wrong guess

Profiles put a seventh to a fifth of the notaries' time in the file system, most of it in clearing new pages, and we expected to win a second or two there. But this
virtual machine hands free memory back to its host, and the first touch of such a page is slow. Without the profiler, which takes much memory itself, all of the notaries' system
time was about 2 s. Take system time from `/proc`, and not from a profile.
