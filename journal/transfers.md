# How a piece travels: HTTPS with the operator, QUIC between workers

- **Problem.** One transport, iroh, carried everything, and notaries dialled workers. On 800 workers half of the bytes sent were not payload. Under overload a byte cost a
  notary four times its usual CPU, and a worker behind a strict NAT could be read only through the relay ([terabytes](runs/terabytes.md), [homes](homes.md)).
- **Decision.** A request for pieces has one format and three carriers. Workers read from notaries by HTTPS. A notary reads from a worker by *summoning* it through the
  leader, and the worker then calls. Only workers use QUIC, and a connection lives no longer than its requests.
- **Result.** No job needs UDP, and no server dials a worker. About 700 lines of accounts for buffers became 90. The figures are in [homes](homes.md).
- **Status.** Current, but connections between workers are now [kept](kept-connections.md).

## Getting bytes from a worker without dialling it

| Option | Why not |
|---|---|
| The worker pushes each output to a notary as soon as it has signed it | The notary would have to take bytes that nobody has asked for, before their commitment is in the ledger. A spot check wants 32 pieces of 2,000, chosen afterwards. |
| The leader's message names the pieces, and the worker `PUT`s them | No message to a coordinator may grow with the pieces. |
| The worker asks the notary what it wants, and then `PUT`s that | Two more round trips for each of 400,000 shards, and two tables that match questions to answers. |
| Every worker keeps a connection open to every notary | 25,000 × 40 connections. |
| **The notary summons the worker, which opens a stream. The notary gives its orders on it** | Kept. |

With the last, a notary's attempt runs the same `FetchPlan` as a worker's, with its hedges and its reports of progress, and the scheduler knows nothing of the direction of
the dial. It is an HTTP upgrade and not a `PUT`. The notary decides when bytes come, so this direction never has to say "later".

A summons is lost with a leader, so it is repeated. Our first sketch had it say how many streams the notary wanted in all. That has a race: a stream that the notary has
just closed still counts at the worker. Each summons now has an id, and a worker ignores one that it is already answering.

## Saying "later"

The obvious limit is on transfers under way. But a reader decides how long its transfer lasts, so 64 accounts that read slowly could hold all of a notary's places. The limit is
instead on requests that have *not yet begun*, 256 a core, which no reader can prolong. A transfer that has begun costs one small buffer, or a large one if a pool has one to spare.

A reader counts "later" as being queued, and asks the same notary again. If it counted as a failure, the reader would move on to the notaries that do not store the part. Those
would fetch it from the one that is overloaded.

## What went

- **Two-way connections.** A holder could send its own requests over a reader's connection, to save a dial of 33 kB. That let a holder open streams, and so send what nobody had
  asked for, which needed an estimate of unread bytes and a sweep twice a second. With a dial of 8 kB, only the dialler opens streams, and the whole question is gone.
- **Reservations that followed a buffer into QUIC, credit, and disconnecting the heaviest** ([buffers](replaced/buffers.md)). They existed because iroh fixes a connection's send window at the
  handshake. Now each connection has a small allowance of its own, and borrows from one pool when that has room. Readers who never read can empty the pool. Everybody else then gets
  36 kB in flight a connection, which is 3.6 Mbit/s at 80 ms, and a holder has many readers.
- **The pool of 256 connections, kept for 25 s.** A connection now lingers for 4 to 8 s, and not at all while 64 are open.
- **The notary's second UDP socket,** and its special cases in the runner. What differs between a worker and a notary is one trait, `Role`.

## Resuming

A broken piece used to start again. Its encoding is the same from every holder, so a reader now keeps what it has verified, and tells the next holder where to begin. This is a position
in the encoding, and not an HTTP range, so that it works on all three carriers and for a batch of pieces. It matters most for a reducer's table, which is 650 MB at full size.

## Where the retry budget does not apply

Requests to coordinators and among notaries share [a budget](liveness.md) of one retry for ten successes. A reader's retries at *workers* use the same back-off, but no budget. We
worked through the case in which a third of 2,000 holders are cut off for a minute. Each would be retried once in 4 s, one after another, which is 40 minutes. Those retries go to
different PCs, so they do not add up at any one of them: each holder is asked by a reader at most once in about 14 s while it is silent.
