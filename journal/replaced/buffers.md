# One bound on what peers can make a runner buffer

- **Problem.** Memory limits applied to each connection or request, and so they multiplied. Six workers that asked for pieces and never read them grew a holder
  by 885 MB.
- **Decision.** Give each connection a small quota of its own, and let it reserve anything more from one bounded pool. When the pool runs short, disconnect the peers
  that have held the most of it for over 5 s. We also [built the bound from QUIC's own windows](#quics-own-windows-built-and-measured), and kept one part of that.
- **Result.** Peers can make a worker buffer 452 MB at most, apart from the gaps listed at the end. Forty hostile keys grew a holder by 153 MB, and 2,000 strangers by 355 MB.
- **Status.** Replaced by [a simpler bound](../transfers.md#what-went), once a connection's send window could change. Its own quota and the one pool remain.

A *leg* is one of the runs that a benchmark compares. *Unsolicited* bytes are those that a peer has sent although we did not ask for them.

Every limit was by connection or by request, and they multiplied: 5 connections a key, 128 requests each, a buffer of 128 KiB and a
disk window of 64 for every one, and QUIC's windows besides. Six keys with fetch capabilities, which asked and never read, grew a holder by
**885 MB**. A holder that we dialled could also send 8 MiB that nobody had asked for.

## What there is now

| | Worker | Notary | When it is used up |
|---|---|---|---|
| Each connection's own: QUIC's state, two writes of a chunk, a few requests | 2,304 × 167 kB | 33,024 × 167 kB | No more connections. |
| A pool for requests, and for replies until they are acknowledged | 32 MiB | 32 MiB a core | Writes shrink to the connection's own quota. Below a quarter free, those that hold the most, and some of it for over 5 s, are disconnected. |
| Unsolicited bytes | 32 MiB | 32 MiB a core | Their largest senders are disconnected. |

That is 452 MB for a worker, inside the 500 that its ceiling allows. Replies that we wait for are bounded by our own transfers, and
notaries are not counted. An ordinary request fits in its connection's own quota, so it neither waits for others nor can be disconnected
for holding the pool. A notary's pool is small because it also [bounds its bytes in flight](../runs/terabytes.md).

- **QUIC does not say what it holds for sending.** But it keeps a slice of over 1,452 bytes as it was given, so the buffer carries its
  reservation in with it. Shorter writes are copied, and get a reservation of their own until a later slice has arrived. A crowded uplink made
  nothing but short writes, so now its last quantum takes in the remainder.
- **Nor does it say what it holds unread.** Twice a second we take what has crossed the wire, less what was read or is expected.
  Headers at first added 0.4 to 0.9% of every reply to that, so by arithmetic no worker could have fetched a piece of 8 GB from another. A reply now
  counts for a 64th more than its length, and its sender can hide as much.

## Options

The last two were built.

| | Why not |
|---|---|
| One semaphore for everything | Those who never read take it all. |
| Disconnect whoever holds the most | That is the fastest honest reader. |
| Disconnect whoever has held it longest | That is every reader of a slow uplink. |
| Count each of QUIC's windows as full | See the next section. |
| A small quota of one's own, and a pool whose second half goes only to those who have lately acknowledged what they were sent | Kept. |

## QUIC's own windows, built and measured

**The pool is as fast as a large send window, and stays fair under load where no send window does.** A review had asked why we keep accounts beside QUIC's flow control, which
bounds buffers already. Commit 743451b replaces the reservations for writes, and the estimate of unsolicited bytes, with windows:

- **Sending.** QUIC holds at most one send window for a connection. iroh 1.4 fixes that window at the handshake, so it cannot be shared out as the load changes. The
  same 32 MiB therefore buy a number of *slots*, and a long reply waits for one. When others wait, a connection that has taken nothing for 5 s is closed.
- **Receiving.** A connection starts with a window of 16 KiB, which grows by the size of each reply that we expect on it.

One worker holds the data, in a process of its own. The round trip is 50 ms unless stated, and the line has no limit but the CPU. Each figure is the median of three
runs, made in turn on a busy machine with a development build. Rates are in Mbit/s, over a new reader's first ten seconds.

| | Pool (kept) | Windows of 256 KiB, 85 slots | Windows of 2 MiB, 15 slots |
|---|---|---|---|
| One reader | 229 | 38 | 226 |
| One reader, at 160 ms | 78 | 11 | 78 |
| One reader beside 200 that never read | 45 | 8 | 0 |
| One reader beside 200 that each want 1 Mbit/s | 102 | 0.2 | 0 |
| Those 200 together | 121 | 111 | 20 |
| How many of them got nothing in 18 s | 0 | 67 | 177 |
| The holder's growth, with 200 that never read | 93 MB | **44 MB** | **34 MB** |
| The same with the 200 slow readers | 87 MB | 83 MB | 77 MB |
| The same with 400 strangers who send junk | 179 MB | **57 MB** | **63 MB** |

On a whole job with slow uplinks, no difference shows. `assay lab bench saturated --workers 16 --bases 300M --legs calm`, side by side, took 92.9, 95.2 and 98.4 s with the pool,
and 94.2, 94.4 and 96.4 s with windows of 256 KiB. Workers used 44 to 47 CPU-seconds with either. That job has fewer readers than slots, and a short round trip.

A notary that serves thousands of slow mappers would be in the fourth to sixth rows all day, so commit 2c4fba1 removes the windows. A send window that could change during
a connection might do better. That needs a change in iroh, and was not tried.

**The last row showed a fault in what we kept.** The table of bounds allows those 400 strangers 99 MB, and they took 179. Each had a receive window of 256 KiB, and
filled it. The likely reason is that a closed connection keeps its buffers for three of QUIC's timeouts. A worker's callers send nothing longer than a query, so they now get a window
of 64 KiB. We did not go down to 16, because requests are read in order: a later query could then fill the window, and block an earlier one.

| The holder's growth, in three runs | 256 KiB | 64 KiB (kept) |
|---|---|---|
| 400 strangers | 165 to 181 MB (five runs) | 87, 87, 88 MB |
| 2,000 strangers | 395, 433, 439 MB | 351, 355, 361 MB |

To repeat these, check out 743451b for windows, 2c4fba1 for the pool, or d5b943f for the pool with the smaller window. `ASSAY_SEND_WINDOW` and `STRANGERS` set the sizes:

    cargo test -p assay-runner --lib --no-run
    tests/long-line 50 cargo test -p assay-runner --lib measure:: -- --ignored --nocapture --test-threads 1

## The first measurements

A holder in a process of its own, on loopback and a busy machine, once each. The two shared bounds were then 48 MiB.

| | It grew by | Longest silence |
|---|---|---|
| 40 keys that never read, with 5 connections each | 153 MB | |
| 200 honest readers of 2 Mbit/s | 39 MB | 2.0 s |
| 1,500 of them | 241 MB | 8.8 s, where a reader gives up at 10 |

`lab bench local`, three runs each in turn on that machine: notaries took 5.1, 4.9 and 5.0 CPU seconds before, and 5.4, 5.1 and 4.6
after; workers 9.4, 9.2 and 9.6 before, and 10.5, 9.2 and 8.1 after. No difference shows through that noise.

The sealed leg of `home`, in CPU seconds, before and after. The first two pairs ran in turn under a changing load, which the
coordinators show, since their code is the same. The third ran side by side, at half the size. Every result was right.

| Workers | Notaries | Coordinators | Seconds |
|---|---|---|---|
| 476, 528 | 47, 55 | 29, 31 | 66, 54 |
| 496, 570 | 50, 67 | 28, 34 | 54, 48 |
| 137, 130 | 19, 18 | 15, 13 | 55, 48 |

Both attacks were seen to work on the old code. With nobody disconnected, the honest long query waits for ever; with no reservations for
copies, a frozen reader is sent 2 MiB. Each fails its test.

## What is left

Only the first of these was mounted.

- Unsolicited bytes can pass their bound by half a second of the downlink. A closed connection keeps its buffers for three of QUIC's
  timeouts, and handshakes have only their own limit. A caller of a worker can thus pin 64 KiB, and a holder that we read from 8 MiB.
- The estimate of what is unread errs high for a peer that uses ordinary QUIC. Hand-made packets could hide some: tiny frames, up to a
  few percent of what that peer has had us read, or one frame that pins a whole batch of datagrams.
- Cancelling a request earns credit as if its bytes had been read. Those who keep asking and cancelling can hold others to their own quota, which is about
  4 Mbit/s a connection at 50 ms, by arithmetic.
- Memory is reserved when a frame is announced. Producers who announce long tables and send nothing can keep a notary's pool empty: others then
  wait up to 5 s for a short reservation, and a table of over 3,000 pieces waits behind them all and is disconnected if it takes longer than that.
- The uplink is shared by request and not by key, and anybody can take up the connections.
