# One bound on what peers can make a runner buffer

- **Problem.** Memory limits applied to each connection or request, and so they multiplied. Six workers that asked for pieces and never read them grew a holder
  by 885 MB.
- **Decision.** Give each connection a small buffer of its own, and lend anything more from one bounded pool. When the pool runs short, disconnect the peers
  that have held the most of it for over 5 s.
- **Result.** Peers can make a worker buffer 452 MB at most, apart from the gaps listed at the end. Forty hostile keys grew a holder by 153 MB.
- **Status.** Current. The measured silences date from before [the new fetcher](fetching.md), whose readers no longer give up on a busy holder.

A *leg* is one of the runs that a benchmark compares.

Every limit was by connection or by request, and they multiplied: 5 connections a key, 128 requests each, a buffer of 128 KiB and a
disk window of 64 for every one, and QUIC's windows besides. Six keys with tickets, which asked and never read, grew a holder by
**885 MB**. A holder that we dialled could also send 8 MiB that nobody had asked for.

## What there is now

| | Worker | Notary | When it is used up |
|---|---|---|---|
| Each connection's own: QUIC's state, two writes of a chunk, a few requests | 2,304 × 167 kB | 33,024 × 167 kB | No more connections. |
| A pool for requests, and for answers until they are acknowledged | 32 MiB | 2 GiB | Writes shrink to the connection's own. Below a quarter free, the largest debtors with a loan over 5 s old are cut off. |
| What has arrived unasked | 32 MiB | 2 GiB | Its largest senders are cut off. |

That is 452 MB for a worker, inside the 500 that its ceiling allows. Replies that we wait for are bounded by our own transfers, and
notaries are not counted. An ordinary request fits in its connection's own room, so it neither waits for others nor can be cut off
as a debtor.

- **QUIC does not say what it holds for sending.** But it keeps a slice of over 1,452 bytes as it was given, so the buffer carries its
  loan in with it. Shorter writes are copied, and get a loan of their own until a later slice has arrived. A crowded uplink made
  nothing but short writes, so now its last turn takes in the remainder.
- **Nor does it say what it holds unread.** Twice a second we take what has crossed the wire, less what was read or is awaited.
  Headers at first added 0.4 to 0.9% of every reply to that, so by arithmetic no worker could have fetched a piece of 8 GB from another. A reply now
  counts for a 64th more than its length, and its sender can hide as much.

## Options

Only the last was built.

| | Why not |
|---|---|
| One semaphore for everything | Those who never read take it all. |
| Cut off whoever holds the most | That is the fastest honest reader. |
| Cut off whoever has held it longest | That is every reader of a slow uplink. |
| Count each granted window as full | Windows of 8 MiB allow a few dozen connections. Small ones slow honest transfers, and since tickets are read in turn, later streams could fill one and block an earlier. |
| A little room of one's own, and a pool whose second half goes only to those who have lately repaid | |

## Measured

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

Both attacks were seen to work on the old code. With nobody cut off, the honest long query waits for ever; with no loans for
copies, a frozen reader is sent 2 MiB. Each fails its test.

## What is left

None of this was mounted.

- What arrives unasked can pass its bound by half a second of the downlink. A closed connection keeps its buffers for three of QUIC's
  timeouts, and handshakes have only their own limit.
- The estimate of what is unread errs high for a peer that uses ordinary QUIC. Hand-made packets could hide some: tiny frames, up to a
  few percent of what that peer has had us read, or one frame that pins a whole batch of datagrams.
- Cancelling a request counts as repaying it. Those who keep asking and cancelling can hold others to their own room, which is about
  4 Mbit/s a connection at 50 ms, by arithmetic.
- Room is taken when a frame is announced. Producers who announce long tables and send nothing can keep a notary's pool empty: others then
  wait up to 5 s for a short loan, and a table of over 3,000 pieces waits behind them all and is cut off if it takes longer than that.
- The uplink is shared by request and not by key, and anybody can take up the connections.
