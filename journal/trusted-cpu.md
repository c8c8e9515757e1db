# The trusted nodes' CPU, outside the seals

- **Problem.** The coordinators and notaries used 0.44 to 0.50 of the CPU that the k-mer counter KMC needs for the whole job. The target was a quarter.
- **Decision.** Copy large objects between notaries over TLS on TCP instead of QUIC. Start small Raft batches 25 ms apart, so that each holds more commands.
- **Result.** These two took the share from 0.41 to 0.34. With spot checks it was 0.23 to 0.24 on one machine and 0.32 on another, so the target counts as
  missed.
- **Status.** The batches are current, and [HTTPS](store-over-https.md) has replaced the tunnel. [copies.md](copies.md), [kernel-cpu.md](kernel-cpu.md) and [the last section](#the-page-cache-and-page-faults) have later figures, and [memory.md](memory.md) limits the
  allocator's arenas.

In `lab bench local` the coordinators and notaries should together use a quarter of KMC's CPU. They used 0.44 to 0.50.
[Cheaper seals](kmer-seals.md) and no longer auditing every mapper did part of the work. This page is about the rest.
**The sum is 0.23 to 0.24 on one machine, and [0.32 on another](runs/baseline.md), so we count the target as missed.**

## Where it went

`perf` on one run before and one after, in CPU-seconds, on a shared machine. KMC took 25.3 and 23.0.

| | Before | After |
|---|---|---|
| Notaries: tallies and form checks | 4.9 | 2.4 |
| Notaries: the operating system | 1.7 | 1.4 |
| Notaries: QUIC and ciphers | 0.9 | 0.4 |
| Notaries: copying and clearing memory, over half of it for the seals at first | 0.6 | 0.25 |
| Notaries: BLAKE3 | 0.3 | 0.2 |
| Notaries: the rest | 0.6 | 0.4 |
| Coordinators | 1.3 | 0.75 |

We had aimed at 2.8 for all but the first row, and got 3.4. Within those rows, no single item of the profile is above 0.25.

## What we kept

**Large objects go between notaries over TCP.** Their copies were over half of all the bytes that notaries handled.
A tunnel is TLS with the nodes' own keys, to the HTTP port that is open anyway, told from HTTP
by its first byte. Plain HTTP with signed requests would have saved the cipher too. But it would show the input to the
network, or else need the clients' certificate authority. Where no tunnel can be made, as behind a proxy, QUIC is used.

**Small batches of commands start 25 ms apart.** A commit costs milliseconds of CPU whatever it holds, and most held one or
two commands. The first after a lull does not wait, nor does a batch of 32. The `dispatch` benchmark, whose tasks do nothing, gave 25,700 tasks a second with it, in one run.
Heartbeats are left out while entries flow, and a waiting client is woken by the log instead of looking every 5 ms.

Alternately on an idle 32-core machine, with mappers still audited. Median and range of three, each on new reads:

| | Before | After |
|---|---|---|
| Notaries' CPU-seconds | 8.1 (7.6-8.2) | 6.8 (6.5-7.2) |
| Coordinators' | 1.08 (1.01-1.13) | 0.71 (0.70-0.85) |
| `trusted_cpu_vs_kmc` | 0.41 (0.38-0.41) | 0.34 (0.34-0.37) |

With spot checks as well, on the shared machine: 0.234 and 0.249 at a load of about 30, and 0.245 to 0.283 (median 0.267, five
runs) at about 70. The whole grid's CPU over KMC's (`cpu_vs_kmc`) was 0.63 to 0.73. Of the workers' 8.5 s, kernels are 4.9, page faults 0.9, and much of the rest is QUIC.

## What failed

**Huge pages** (commit ff3c2d2). With `GLIBC_TUNABLES` set for the whole benchmark, the workers' page faults fell from 1.35 s to
0.05. So we built it in, and they rose to between 3.3 and 4.0 s. Our virtual machine hands free huge pages back to its host after
two seconds, and touching one again is slow. The likely reason for the first result is that KMC had the setting too, and freed
such pages just before the job. On a machine that keeps its memory, workers used 11.7, 12.3 and 15.0 s with them, against 13.2 to
14.0 without. That is too little for a program that has to restart itself to get them.

| Also tried | Result |
|---|---|
| Keeping freed memory, in ordinary pages | The same page faults. They are first touches. |
| Acknowledging every 25th QUIC packet | No gain in two runs. |
| One runtime thread in an idle coordinator | Half the wake-ups and the same CPU: 47 ms a second for all three. |

Not tried: tunnels for the parts that workers fetch. They would bypass a volunteer's rate limit, which counts QUIC's packets.

## A notary's memory

Over the 100 jobs of `lab bench life` it grew from 39 to 89 MB. It is no leak, but free memory that glibc keeps: the same code ends
lower with fewer arenas. Workers and notaries now call `malloc_trim` every 15 s.

| Resident MB after 0, 1, 50 and 100 jobs, one run each | Notary | Worker |
|---|---|---|
| With `malloc_trim` (kept) | 39, 50, 70, 70 | 42, 45, 45, 45 |
| And `MALLOC_ARENA_MAX=2` | 39, 45, 52, 51 | 41, 45, 45, 46 |

Two arenas cost the notaries about 5% more CPU in two runs of each, so we left that to operators who want the 20 MB. [Later](memory.md) we
limited them after all.

## Do the tests guard it?

A test failed when a tunnel admitted any key, and when large objects stopped asking for one. The fault test's partitions cut only
UDP, and tunnels use TCP. But no tunnel is opened to a notary that misses its pings, so a partition still stops copies, up to four seconds later.

## The page cache and page faults

A later round looked for what is left outside the kernels and seals. **It found little, and all these aims are missed.** The builds ran alternately on eight cores of a busy machine, and every
root was right. The jobs of 2 Gbases have `natural` reads, three notaries and eight workers.

| Median and worst of three | 17413444 | With [the third round](kernel-cpu.md#a-third-round) | Aim |
|---|---|---|---|
| 2 Gbases in eight gzip files: notaries, ns a base | 5.5 (6.5) | 5.2 (5.5) | 0.7 of the old |
| Workers | 12.6 (14.7) | 11.0 (13.2) | 0.7 of the old |
| Client | 1.8 (2.7) | 2.1 (2.2) | |
| `lab bench local`, seeds 81 to 83: `cpu_vs_kmc` | 0.71 (0.77) | 0.68 (0.69) | 0.5 |
| Trusted share, plain | 0.93 (0.94) | 0.84 (0.86) | 0.65 |
| Trusted share, gzip | 0.79 (0.82) | 0.74 (0.78) | 0.65 |

One pipe of FASTQ now uploads 0.64 Gbases a second (worst 0.58), against 0.40 (0.19). SHA-256 on one core allows 0.79.

In the first profile, getting fresh pages was a quarter of the notaries' and the client's CPU, and a sixth of the workers'. We took that for the largest gap, and were wrong: that profile was taken at a load of 190.
On the same machine at a load of 25, the notaries' system time was 1.2 ns and not 3.0, and the workers' 1.5 and not 3.8. Each trial below has five alternate runs. Commit 914cf7da has the code.

| Trial | ns a base, without and with it | Why it is not kept |
|---|---|---|
| The store writes with `O_DIRECT` | Three notaries: 5.69, 5.64. Six: 6.76, 6.96 | Workers soon ask for each part, which must then be read from the disk. Only an upload alone gained: 7.9 and 6.5 on 128 notaries, one grid each |
| A worker keeps outputs of over 256 KiB only on disk | Workers: 13.19, 13.34 | Its page faults rose by a quarter |
| glibc keeps freed blocks of up to 32 MiB, set by `GLIBC_TUNABLES` | Notaries: 5.69, 5.54. Workers: 13.19, 12.99 | Within the noise, and each arena may keep 64 MiB while idle |
| Both, with one arena | Notaries: 5.69, 5.43. Workers: 13.19, 12.71 | It halves the workers' page faults, which saves 0.3 ns of system time. That is too little for one lock on all allocation |

**What stands in the way.** The reference takes about 11 ns a base, so a share of 0.65 allows 7.3, where plain reads take 9.5. SHA-256 is 1.3 of that, and at its limit. The tally and the seals are 3.6,
and the coordinators 1.1. That would leave 1.3 for reading, parsing, hashing, sending and storing, which take 3.5. Against KMC, the reference alone is 0.30, the trusted nodes 0.22 and the client 0.06.

