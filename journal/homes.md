# A benchmark of real homes, and where version 0.2.0's bytes went

- **Problem.** Our benchmarks had no delay and no NAT, and their only bottleneck was the program's own rate limiter. They showed a grid near its floor that, in an independent check behind real NATs, took six times it or never finished.
- **Decision.** [`assay lab bench homes`](../contributing/measuring.md#where-volunteers-live) leaves the workers at their default settings, and has the kernel shape, translate, drop and count their packets. It replaces the profile `home`.
- **Result.** Version 0.2.0 (4d8dca2) finished no reducer in seven times its floor on 150 homes, and had sent 4.3 times the whole job's payload by then. Most of that was packets of the size that QUIC pads to, sent through the relay.
- **Status.** Current.

## Version 0.2.0 on it

One calm run each, of a release build, on 32 otherwise idle cores. Neither finished, so floor and payload are estimates from the number of bases.

    assay lab bench homes --seed 4101 --legs calm --stop-at 7
    assay lab bench homes --seed 4101 --legs calm --stop-at 5.7 --workers 400 --link 5/1 --bases 10G

| | 150 homes | 400 homes |
|---|---|---|
| Stopped at, seconds; floor | 432; 62 | 538; 94 (we had the machine no longer) |
| Work done by then; reducers done | 11%; 0 of 1,800 | 10%; 0 of 2,000 |
| Wire over the whole job's payload, so far | 4.3 | 4.2 |
| From homes, GB: TCP to the relay; UDP to peers; UDP to servers | **11.5**; 1.2; 0.4 | 4.8; **19.5**; 1.1 |
| Of those, QUIC's Initial packets outside the relay, GB | 0.14 | **14.8** |
| Sent by the operator, over the input | 11.1 | 3.2 |
| Lost at the lines; at the uplinks alone | 0.5%; 0.9% | 20%; 34% |
| The owner's added delay, ms: median; p95 | 127; 183 | 174; 194 |
| Outputs made again | 357 | 262 |
| Cores in use | 62% | 96%: **the machine was the limit,** and two thirds of the packets were late |

The second run's time says little. What its workers did with those cores does: for eight minutes they sent 20,000 to 29,000 packets a second that open connections, and those were 58% of all that left the homes.

## What the wasted bytes are

We captured every packet of two smaller runs of 400 Mbases, which failed in the same way. They ran on five busy cores, which probably made them worse.

| MB from homes, until seven times the floor. The shuffle is about 150 | 40 homes at 5/1 | 80 homes at 2.5/0.5 |
|---|---|---|
| All | 665 | 1,399 |
| TCP to the relay | 473 | 1,228 |
| Of that, data from homes whose NAT can be punched | 335 | 930 |
| Of that, TCP's own retransmissions, from those homes | 27 | 76 |
| Between punchable homes: full packets | 62 | 12 |
| Between punchable homes: handshakes, and other packets of exactly 1,200 bytes | 81 | 67 |
| Share of the relay's bytes that are datagrams of exactly 1,200 bytes; of the full 1,452 | 75%; 8% | 88%; under 1% |

The last row comes from the lengths of the TLS records that begin a segment, which are over half of the relay's bytes. QUIC pads handshakes and path probes to 1,200 bytes. But a connection that has not yet
found its path's size sends data in such packets too, and they are encrypted, so we could not tell those apart. The relay carried three to eight times the whole shuffle, so few can have been data that was sent for the first time.

Our reading, and what a design must not inherit:

1. **Nothing bounded the cost of opening connections.** Each is repeated on a timer, a full line makes it late, and the repeats keep the line full. Dials must be few at once, wait longer than a full line's round trip (here 80 ms and up to four queues of 200), and be paid for from a budget.
2. **QUIC ran inside TCP.** The relay's connection never loses a packet, but queues it, so a repeat adds to the queue that caused it. Every pair began on the relay, so punchable homes suffered as much as the others.
3. **The default limit of 10 Mbit/s was five times the line.** The program's limiter never acted, the line's buffer was the only brake, and the owner waited 127 ms.
4. **The planner went by cores.** By default a worker offers four, so 150 homes got 2,089 mappers and 1,800 reducers: 3.8 million pieces of about 700 bytes. The older profiles give each worker one core.

With 12 homes none of this shows: that build took 2.5 times its floor, with a wire of 1.4. A small run proves only that the parts fit together.

## How it is made

- **Delay.** Our kernel has no `netem`. A TUN device holds packets for 40 ms, with a thread for each of several queues, which wakes once a millisecond. The threads count the packets that they held too long, which is how a run knows that it measured the machine.
- **Namespaces have no names,** and are held by descriptors, so the kernel removes them whatever happens. 400 homes are made and joined in 7 s.
- **It drives a build from outside,** by `assay init` and the units' `ExecStart`. The lab's `Cluster` writes settings as this build knows them, so it could not have compared builds on either side of a change of transport.
- **Starvation** stops and continues processes, as a cgroup's quota does, since a cgroup would outlive a killed benchmark. In a trial it held coordinators that had used 0.136 cores to 0.035.
- **Not modelled:** IPv6, mapped ports, two PCs behind one router, and an owner who uses the line. All homes are 80 ms from everything. TCP uses the machine's congestion control, which here was BBR.

## The late packets

Every full-size run said that the machine was the limit, with its cores a third busy: 4 to 6% of the packets were held 20 ms too long.

- **Wrong guess:** our kernel is not preemptible, so we thought that the real-time threads were waiting behind its other work. We pinned each to a core, and let it serve any queue that had been neglected for 3 ms
  ("Let the emulated network's threads stand in for each other"). 3.6 to 4.7% were still late, so that was removed.
- **Cause:** a count for each second showed that all of them fell in the first 14 s, while the input arrives. The threads waited for a core for 1% of their time, but a packet took them about 45 µs. The kernel routes it, translates it and runs its receiver's TCP in the thread
  that writes it. Eight threads were simply full.
- **Mend:** a thread for every two cores, which writes 32 packets between reads, and not 256.
