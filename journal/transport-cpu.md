# The CPU spent outside the kernels

- **Problem.** In the `home` benchmark the kernels were only a twentieth of the CPU. Most of the rest went on opening connections and sending packets.
- **Decision.** Use one connection for both directions, probe the path's MTU only once, send several packets at a time, and remember tickets that have been
  checked.
- **Result.** The workers used 26% less CPU. The trusted nodes' CPU did not move beyond the noise.
- **Status.** Partly replaced. Shared connections are current. The mimalloc allocator was [taken out](swarm.md), rate limits now [count every
  byte](volunteer.md#rates), [fetching.md](fetching.md) sets the turns on a slow link, and a part has [two copies](copies.md) after all.

`T` is a job's time with no checks, liars or churn. `t_vs_floor` is that over the job's *floor*, the time that its bytes need on the grid's links. A *leg* is
one of the runs that a benchmark compares. A *dial* is the opening of a connection.

In `lab bench home` the kernels are about a twentieth of the CPU. In `lab bench local` the trusted nodes use half as much
CPU as KMC, and the aim is a quarter. In the first, the workers now use 26% less. The second did not move.

## What things cost

Twenty endpoints on one thread, all connected to all, with warm caches. CPU is for both ends together.

| | CPU | Packets |
|---|---|---|
| A dial | 2.1 ms | 29, of 21 kB |
| 11 s of idling | 0.7 ms | 12 |
| Closing | 0.3 ms | |
| A request for 2 kB | 0.16 ms | 6 |

So a connection is worth twenty requests. We expected signatures and key exchange to dominate, but they are 8% of a
profile of `home`. The rest is flat: QUIC 25%, the operating system 21%, tokio 11%, allocation 6%. On each connection iroh
issues 80 connection ids, and punches holes twice on a path that is already direct. Its settings allow neither to be turned
down. **A shuffle in which no pair meets twice costs 3 ms a piece: 12,000 CPU-seconds for four million, by extrapolation.**
Real volunteers would each pay a few seconds of that. One machine that plays them all cannot.

## What we kept

- **Both ends ask over one connection**, which can halve the dials of a dense shuffle. A caller's connection is adopted only
  after a good ticket, and used only if it leads to an address that the coordinator gives for that peer. Notaries share
  none: a worker that reads its parts slowly could fill the window in which the notary's requests travel.
- **One probe of the path's MTU**, at 1,452 bytes, instead of a search. A narrower path stays at 1,200. Volunteers [later gave up even that](replaced/tail.md).
- **Turns of three or four packets** on a slow link instead of one. They shrink again when hundreds of readers wait.
- **A connection remembers its last four good tickets.**
- **mimalloc, without huge pages.** Allocation fell from about 6% of `home` to 3%. With huge pages, its default, zeroing them took 22%.
  It was later [taken out](swarm.md), as notaries kept growing with it; the figures below include it.
- **Thin LTO.** A clean build took 147 s against 155 s without, on 32 idle cores. Each relink costs more, though.
- **A connection is charged to the rate limits**, as 7 kB each way. That is the dial above, less six probes, plus headers.
  It makes `T` longer, and more honest.

Side by side on a busy machine, one run each (60 workers, 120 Mbases), the workers used 40.5 CPU-seconds before, 32.2 with the
first five changes, and 28.3 with LTO too. We did not time those five apart.

All seven against the commit before them, alternately on an idle 32-core machine. Median and range of three, with one seed:

| | Before | After |
|---|---|---|
| `home --workers 160 --bases 640M --legs unchecked` | | |
| Workers' CPU-seconds | 345 (337-376) | 254 (252-276) |
| Notaries' | 29.3 (26.3-29.3) | 26.9 (26.8-27.5) |
| Coordinators' | 20.0 (19.5-20.7) | 21.5 (20.4-22.5) |
| UDP sends, millions | 2.53 (2.50-2.60) | 1.81 (1.81-1.85) |
| MB on the loopback, for 615 of pieces | 2,084 (2,072-2,119) | 1,594 (1,594-1,608) |
| `T`, seconds | 21.4 (20.2-21.8) | 22.4 (22.4-23.4) |
| `t_vs_floor` | 1.07 (1.01-1.08) | 1.12 (1.11-1.16) |
| `local` | | |
| `cpu_vs_kmc` | 1.22 (1.10-1.27) | 1.14 (1.06-1.16) |
| `trusted_cpu_vs_kmc` | 0.53 (0.48-0.54) | 0.50 (0.50-0.51) |

Both of `local`'s differences are within the noise. Of the 1,594 MB, we estimate that 535 are the upload and the notaries' copies,
and that the limits count 860. So up to a fifth of the workers' traffic was uncounted, [until later](volunteer.md): headers, acknowledgements,
keep-alives and sessions. Since these figures, [all of it is counted](volunteer.md), and the charge of 7 kB is gone.

After that comparison we saw that paying for 2,000 dials at once would take three quarters of a 2 Mbit/s uplink, and leave
readers in silence long enough to give up and dial again. Now the charge queues among the pieces once they are crowded.

## Why `local` did not move

Of the notaries' 8.6 CPU-seconds, seals are 4.1 ([since halved](kmer-speed.md#halving-the-seals)), the operating system 2.0 (creating files 0.4, sending 0.4, page faults 0.2),
QUIC with its ciphers 0.8, copying 0.6 and BLAKE3 0.2. The coordinators add 1.0 on an idle machine. A quarter of KMC is 5.3, so seals
and coordinators alone all but use it up, and there is no large item among the rest.

| Tried, one run each on a busy machine | Result |
|---|---|
| 1, 2, 4 or 32 runtime threads on trusted nodes (40 workers) | Coordinators 1.8, 2.0, 2.2, 2.3 CPU-seconds; notaries 3.0 to 3.2. Too little for the loss of headroom. |
| The allocator keeping freed memory for 10 s | Workers' page faults fell by 14%, and CPU did not. Probably most are first touches. |
| Larger packets among trusted nodes | iroh does not expose the limit of 1,472 bytes. |

TCP between notaries [came later](trusted-cpu.md).
Two copies of a part instead of three would save about as much, and we would rather have the copy.

## Do the tests guard it?

Each of these was broken, and its test failed: a remembered ticket vouching only for itself; an adopted connection's address
being checked; the charge for a connection; that charge queueing in a crowd.
