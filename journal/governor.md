# Finding a line's rate, and yielding to its owner

- **Problem.** The default upload limit was 10 Mbit/s. On a line of 2 it filled the modem's queue, so the owner waited 200 ms and more, and on a line of 40 it wasted three quarters.
- **Decision.** There is no default limit. While it sends, a worker reads the notaries' clocks [up to ten times a second](probe-rounds.md), and a *governor* moves its one rate limiter so that the probes hardly wait.
- **Result.** On a real `tbf` of 3 Mbit/s that can queue a second, the owner's median wait fell from 667 ms to between 1 and 28. When the owner uploads, the worker takes 3 to 4% of the line.
- **Status.** Current. [Downloads](#downloads) are governed too.

## The signal

| Option | Why not |
|---|---|
| LEDBAT in each connection | Most connections of a shuffle last a few round trips, and it would not cover HTTPS. |
| The round trip to a server | A full downlink, or a notary that is busy sending, would stop the uploads. So the server gives its clock, and the two directions are told apart. The round trip bounds their sum, which also corrects a clock that drifts or jumps. |
| Probes by HTTPS for everybody | They take a connection to each notary, wait for its busy threads, and a lost packet looks like a queue. Only workers without UDP use them. |
| One server | Its own link's queue would slow every worker. The governor takes the median of three. |

## The rule

A first try moved the rate by a few percent for each probe. Started at twice the line's rate, it overreacted, and the job took four times as long. This one does not adjust, but *measures*: the bytes sent
between two probes, over the time between their arrivals, are what the line delivered. So one cut is enough, however far the rate overshot.

On a modelled line (`cargo test -p assay-governor`; **simulated**) with 200 ms of buffer and 80 ms to the servers, from 0.5 to 1,000 Mbit/s and over 20 seeds each, it uses over 85% of the line within
three to six seconds, loses under 1%, and keeps the wait under 60 ms at the 95th percentile. With servers 300 ms away, or during the owner's video call, that wait reaches 100 to 120 ms.

## What the model missed

It gave 30 to 50 ms from the start. Real workers did not. These are single runs of `assay lab bench homes --workers 12 --bases 200M --legs calm`, with development builds on a busy machine.

| | Owner's wait at p95, both ways | Probes that waited over 60 ms going up | Packets lost at uplinks |
|---|---|---|---|
| The governor as first written | 126 ms | 9% | 0.4% |
| The rate rises only while it is used, and QUIC's packets are [shaped at the socket](../crates/infra/p2p/src/shaper.rs) | 82 ms | 5% | 0.1% |
| TLS and the kernel may not collect unsent bytes, and a climb slows down near the best rate so far | 50 ms | 1% | under 0.05% |

**The wrong guess was that bytes leave when they pass the limiter.** A connection in slow start, or one that has just lost a packet, keeps them: up to 64 KiB in TLS, as much again in the kernel,
and a whole window in QUIC. Several then catch up at once. Linux's bound on unsent bytes, `TCP_NOTSENT_LOWAT`, is checked only between its buffers of 64 KiB, so each write now ends one.

With 40 workers on lines of 5/1 Mbit/s, the last version gave 61 ms, with 0.1% lost and the uplinks about 90% used during the shuffle. The emulator itself held a tenth of that run's packets too long.

## Downloads

On 150 homes the owners waited 160 ms at p95 while the input arrived, and over 100 ms when many holders reached the same late reducer. A second governor now finds the downlink's rate from the same probes. What keeps to it?

| Option | |
|---|---|
| Reading slowly | It holds a sender back only once its window is full, and every new reply begins with a whole window. |
| Windows that follow the rate | A window that has been offered cannot be taken back, and Linux drops packets if a socket's buffer shrinks. Not built. |
| **[Credit](../crates/nodes/runner/src/transfer/credit.rs) from the reader** | It is the same for TCP and QUIC, on every system, and needs no round-trip time. It costs a small packet for each 10 ms of the line. |

While the input arrives, the owners now wait 30 to 60 ms. A reply may send 12 KiB unasked. With 32 KiB, late reducers kept their owners waiting 180 ms for half a minute, and 0.5% of the packets were lost.
Over a whole job, p95 of both ways together fell from 76 ms to 54 ([the runs](four-hundred-homes.md#150-homes)).

**A busy CPU looked like a queue.** The first version fetched at a fifth of the old speed. A worker that waited 20 ms for a core read its probe's answer late, and cut its rate to the minimum. Uploads had the same fault with
a busy notary, and took 15 s to recover, since a rate rose only while it was used. So:

- Both ends take a probe's time of arrival from the kernel, on Linux. With that, the same job fetched at 55 MB/s, against 12 without it and 64 ungoverned.
- A rate comes back to near its best without being used, and a worker that is sending little cuts only if three probes in a row were late. Asking that of a busy worker too failed the tests of the video call and of distant servers.
- A downlink is never cut below 0.5 Mbit/s. At 0.1, some workers' first mapper came 14 s late, and the job waited as long for them at its end.

Two smaller changes came with these. Readers acknowledge every eighth packet, which took the packets between peers from 3.7 to 3.4 million. And the limiter used to forget payments for bytes that were still waiting for a window,
and charge for them again. Mending that seems to have raised a busy holder's use of its line from 89% to 93%, but those two runs were of different fleets.

## What is left

- A queue at the notaries' site looked like one at home. [That is mended](site-queue.md) for most workers.
- Holders that reach one reader together still send their first 12 KiB unasked. For about 20 s of a job on 150 homes, the owners' p95 is 65 to 160 ms.
- On Windows and macOS, and without UDP, a worker that waits for its CPU still downloads more slowly than it could.
- No test has an owner who downloads.
- The first climb overshoots once, and fills the queue for about a second.
- Only Linux bounds unsent TCP bytes, so other systems will send more bursts.
- If the route to two of the notaries grows longer by 15 ms, that looks like a queue, and the worker is slow for five to ten minutes.
- A policer, or a router that queues each flow apart, shows no delay. The rate then rises until QUIC's and TCP's own control holds it.
- On an unshaped link the rate took 3.6 s to pass a gigabit, once in a worker's life. Of that, 1.5 s came from taking a download's acknowledgements for the line's best rate, which has been mended since.
- A grid on loopback is not governed, since it has no line.
