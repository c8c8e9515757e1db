# Plain QUIC between workers, with an introducer

- **Problem.** iroh's cost follows pairs and time, and not bytes. It punches holes on every connection, answers each probe with 1,200 bytes, and starts on a relay. A pair of workers
  cost 17 to 58 kB, and a wide shuffle has millions of pairs ([terabytes](runs/terabytes.md), [homes](homes.md)).
- **Decision.** Workers use quinn. They meet through a stateless *introducer* inside each notary, and learn their kind of NAT from it. Nothing is relayed.
- **Result.** A pair that moves 30 kB costs 6.8 kB more, for both ends together and with all headers. A connection that waits costs about 10 bytes a second. One service is gone.
- **Status.** Current. It replaces [the relay](replaced/nat.md). It has met only Linux's NATs, and no real router.

## The two candidates

Both were built, as two adjacent commits, so that [homes](homes.md) can compare them. 8c30bf3 uses iroh as sparingly as it allows: 64 open requests, and a first guess of 333 ms for the
round trip. 3519523 uses quinn. Both have [the governor](governor.md). Before that, small programs did an all-to-all of 30 kB among 200 endpoints, on emulated lines of 10/2 Mbit/s and 80 ms:

| | kB a pair | Packets | CPU, ms | An idle connection, bytes a second |
|---|---|---|---|---|
| iroh as it was used | 88.0 | 177 | 10.0 | 293 |
| iroh 1.7, 64 open, closed at once | 57.8 | 99 | 7.6 | |
| quinn | 38.3 | 56 | 2.4 | 7 |
| TLS over TCP, if every router forwarded a port | 34.9 | 55 | 1.1 | |

iroh ignores requests for fewer paths or slower pings, so it cannot be tuned further. What speaks for it is that its hole punching has met real routers.

`assay lab bench homes --workers 40 --link 5/1 --bases 400M --legs calm` finished no reducer in six times its floor with iroh and a fixed limit, at 3.4 bytes on the wire for each of payload.
With quinn and the governor it took 2.8 times the floor, at 1.22. That is one run of a development build, on three cores that were full, and it does not tell the two changes apart, nor from a third: the planner chose half the widths.

### The two commits on `homes`

    assay lab bench homes --legs calm --workers 150 --link 5/1 --bases 1200M --mappers 600 --reducers 120 --graph-tasks 120 --stop-at 5.5 --seed 4201

This is 150 homes and not 400, for lack of time, with about as many bytes for each pair. Release builds ran side by side on 16 cores each, and changed halves between seeds 4201, 4202 and 4203.

| | iroh, 8c30bf3 | quinn, 3519523 |
|---|---|---|
| Outcome by 5.5 times the floor, about 165 s | 37%, 35%, 54% done | Finished in 138 s with the right root; 99%, 99% done |
| Bytes from homes, GB | 1.50, 1.47, 1.64 so far | 1.14, 1.10, 1.08 |
| Sent by the operator, over the input | 3.3, 3.3, 4.2 so far | 1.9, 2.1, 2.0 |
| Lost at the uplinks | 2.8%, 2.8%, 2.5% | 0.1% in each |
| The owner's added delay at p95, ms | 181, 179, 182 | 64, 61, 56 |
| The workers' CPU, seconds | 881, 884, 962 so far | 446, 441, 419 |
| Packets that the machine held too long; over 2% means that it was the limit | 1.7%, 1.4%, 3.0% | 3.5%, 5.4%, 4.0% |

quinn stays. Five of the six runs were stopped, so only one answer could be checked. With quinn the shuffle had moved by 80 s, and then the lines stood idle behind one mapper and two or three reducers.
Neither commit times uplinks or fits shares to them. [The third round](runs/third-round.md) has runs that do.

## Choices in the protocol

[`signal.rs`](../crates/infra/p2p/src/signal.rs) has the protocol.

| Question | Choice | Against |
|---|---|---|
| How does the introducer know whom it may call? | It gives a worker its address with a keyed hash, the *handle*, which travels with the worker's address. It keeps nothing. | A table from key to address would follow a move sooner. But it needs signatures, a list of members and a bound, and a restart empties it. |
| How long does a handle last? | 12 to 24 hours, and all of a worker's change together. | The first choice was three hours, with each introducer on its own. But the scheduler sends each new handle to every reader, so that was one resending of all sources an hour. For the same reason a worker does not report a lost introducer. |
| Are open workers dialled directly? | No: every dial begins with a knock, which costs a round trip. | The answer carries a token, which becomes the dial's connection id. So QUIC's Retry and its rules could go, a forged dial draws nothing, and a holder that names a stranger's address gets him a few knocks, and no handshakes of 1,200 bytes. |
| How does a grid of one host class a NAT? | The introducer has two ports, and tests for an open NAT from a third. | With two in all, that test's stray packet makes some routers change the port for the next, and an ordinary NAT looks symmetric. |
| Does the introducer vouch for a worker's reach? | No. | A signature is cheap, but proves nothing: a worker can pass the test and then close its firewall. A holder that cannot be reached counts as slow, like any other. |
| IPv4 and IPv6 at once? | No. A worker uses IPv4 if the grid has it. | Two workers behind carriers' NATs could often meet over IPv6. But reach would then have two dimensions, in the scheduler too. |
| Port mapping? | Not yet. | It would turn some symmetric NATs into open ones. Measure a real fleet first: `assay cluster status` counts the kinds. |

A router that lets in any port of an address that its PC has sent to passes for open. That is right, since it can connect to a symmetric NAT: a later try of the dial has the introducer call it.

## What was tested

`cargo test -p assay-p2p`, as root, builds homes from network namespaces and nftables. It tries all 49 pairs of seven kinds of router, each with new ports, with three introducers and with one.
Exactly the pairs that `can_connect` foresees connect. Seven guards were broken on purpose, and a test failed for each. One of them was the short hop limit of the first knocks, without which
the table fails: a router that remembers a stray packet then gives its own PC another port.

A first version of the test for a changed address failed, and its router was at fault. Linux goes on answering a *forwarded* flow from an address that it has lost. The test now moves two homes, and only the
one that forwards nothing has such a flow beforehand. A real router that does the same cuts that pair off until the flow expires.

## Not known

- Real routers, carriers' NATs, Windows and macOS. The crate type-checks for both systems, and has run on neither.
- Two workers behind one carrier's NAT that cannot send packets back inside. They are classed as punchable, and will fail to connect.
- In a grid of one host, a NAT that keeps its port only towards one address looks punchable.
- A worker that is dead is noticed by its readers only after 25 to 40 s, where iroh took 15. The leader usually tells them sooner.
