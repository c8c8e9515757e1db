# The store as five HTTPS routes

- **Problem.** Notaries spoke a protocol of our own to each other, with its own frames, pool and timeouts. Small objects went over QUIC, large
  ones through a TLS tunnel, and a failed tunnel fell back on QUIC for a minute. Two of the grid's fourteen rules for a dead peer were in it.
- **Decision.** The store is [five routes](../crates/infra/store/src/routes.rs) on the notary's one TCP port, which only the other notaries' keys open. It uses the
  grid's one failure detector and retry budget. Silence starts another request, and cancels none.
- **Result.** One transport in place of two, and eleven fewer constants of time.
- **Status.** Current.

## Why the earlier answer changed

[We had kept the tunnel](replaced/tunnel-or-https.md) because a certificate cannot say which node is calling. Now that workers reach notaries over HTTPS too, the server
proves both ends by their node keys anyway. The tunnel had nothing left to offer.

What is lost: a notary's port can no longer sit behind a proxy that ends TLS, since there is no QUIC to fall back on. A proxy that passes TCP through still works.

## A notary that stops answering

| Option | Why not, or why |
|---|---|
| Fail a request that has stalled for 2 s while a ping was missed, as before | When all notaries are starved at once, it throws away work that nobody else can do either. It also needed a wrapper around every stream. |
| Fail it only when the detector's lease of 30 s ends | A write of 32 MB is hedged after two minutes, so one frozen notary would hold every such write for the whole lease. |
| Ask a stand-in when the notary is suspect, and let the first request run on (chosen) | A save gets past a frozen notary in under 4 s, as before. If the notary was only slow, its copy still counts. |

A request ends when its connection closes, or after a lease without progress. One exception remains: a notary that was silent from the start is asked only as a last
resort, and is given 3 s to show that it is back. Otherwise every read of a lost object would take 30 s for as long as one notary was switched off. The price of the
new rule is that a read which is in mid-object when its notary freezes waits for the lease.

Hedges for mere slowness used to be free: each slow request asked one more notary every second, which is how an overloaded store doubles its own load. They are now paid
from the retry budget. With both other notaries frozen, 50 reads make about 60 requests, where they made 100.

## What HTTP made us think about

- **A refusal in mid-body can be lost.** If a server answers and closes while the writer still sends, the writer may see a reset, and not "the disk is full". So a failed
  `PUT` reads the rest of its body first.
- **404 cannot mean "I have no copy".** A release without the route would say the same, and three such answers would add up to "DATA IS LOST". A missing object is 410.
- **One request at a time on a connection.** HTTP/2 would multiplex, but then one lost packet holds up pings behind a part. So there are at most 64 requests to each
  notary, and pings do not queue behind them.
- **A dead process now refuses at once,** where QUIC timed out. That is good for saves, which pass it over sooner. But a notary would have withdrawn whenever its last peer
  restarted, so being cut off is judged by the detector alone.

The store's tests now run over real TLS on loopback. A handler in front of each store refuses or holds requests, so the product has no trait for tests to fill in.
