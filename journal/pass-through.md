# Passing pieces through a notary

- **Problem.** One PC in eight cannot be dialled. Its outputs were [forwarded whole](unreachable.md), and were of no use until all had arrived. Every reducer needs them, so on `homes` the first table came two thirds of the way through the job,
  and every lie surfaced after that. Such a PC could take no reducer, and the leader had to know who could dial whom.
- **Decision.** A reader that cannot dial a holder sends its usual request through a notary, which stores nothing. The leader only counts the bytes.
- **Status.** Current, in [`runner/peers/through`](../crates/nodes/runner/src/peers/through.rs), [`notary/role/through`](../crates/nodes/notary/src/role/through.rs) and [`policy/reach`](../crates/core/scheduler/src/policy/reach.rs).

## The request keeps its place
A holder serves the oldest reducer first, and that is why tables are made all through a shuffle. So every waiting request must be in one queue: about a hundred at each holder in `homes`. We weighed three ways, and built only the last.

| Way | Why not |
|---|---|
| The notary queues them, and uses the eight streams that it has for uploads. | Eight readers that stop reading would block a holder. And the holder's own queue would need a twin. |
| A TLS connection for each request. | Each takes a summons through the leader and a handshake. With no UDP, 150 homes would have 15,000 open. |
| **HTTP/2 on one stream from each end.** | A lost packet holds up all of that worker's requests. They share its line anyway. |

The notary reads only the capability, and tells the holder whose request it is. So the holder checks, orders and paces it with the code that serves a direct one.

## What bounds it
- **Memory.** A reply that has begun may fill a window of 128 KiB on the notary. Each reader has four of its own, and all share 2,048 more. A reply that finds none breaks off, and is asked for again from its last verified chunk.
  Queued requests take none, or a grid without UDP would need gigabytes.
- **Bytes.** Notaries know no accounts. They report each worker's bytes four times a second, and the leader answers with those whose account is over its cap. A request also counts as a dial, since it may cost a summons.
  The old caps were checked before a copy began. This one can be passed by what a link carries until the answer comes, and by more while there is no leader.
- **Both ends paid** at first, so a hostile account could use up others' caps. [Now the reader does](caps-follow-assignments.md), within what it was assigned.

## When a reader goes this way
If the two NATs' kinds rule a dial out, or for a minute after one has failed. All readers choose a holder's notary alike, and another after a failure. The leader no longer hears of failed dials.
