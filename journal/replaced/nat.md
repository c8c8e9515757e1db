# NAT, the relay, and peers that restart

- **Problem.** Volunteers are behind NAT, yet must reach each other with no open port and no third party's service. And requests to a peer that had restarted
  hung on its old connection.
- **Decision.** The grid runs its own relay, which nodes recognise by a pinned key, and which asks a coordinator whom to admit. A suspect connection is probed,
  and closed after 2 s of silence.
- **Result.** Jobs gave the right root behind real NAT routers, directly where hole punching works and through the relay where it does not. The runbook's
  upgrade step fell from 34 s to 10 s.
- **Status.** Replaced: see [peer-to-peer](../peer-to-peer.md). There is no relay any more.

## Trusting the relay
Hole punching needs each node to learn its public address, and iroh's relay tells it only over TLS. A public
certificate needs a domain and a third party; the grid's own authority would add several hundred bytes to every
invitation. So the relay's URL ends in its Ed25519 key, and endpoints check the handshake against that key alone.

The relay keeps no list of members. It asks a coordinator at each connection, passing on the invitation's secret, so a
newcomer can enrol through it. The price: a suspended worker keeps a relay connection that it already has, and one
that can use only the relay sees a bad invitation as a timeout. With the door forced open, and with the key check
removed, the relay's test fails.

## Real NATs
`crates/nodes/assay/tests/hosts/nat.sh` puts each worker behind its own nftables router, all with the same private address.
On a job of 1 Mbase, in one run:

| Routers | Bytes straight from home to home | Root |
|---|---|---|
| Three that keep ports | 638,703 | the reference's |
| Two that pick random ports, one that blocks UDP | 0 | the reference's |

Direct bytes alone do not show that the relay was spared, so the test now counts both. Its first form asked for three direct
bytes to each relayed one on that job, and failed, at 429 kB to 183 kB. The relay's share turned out to be a fixed cost of
starting connections: 184 kB for 1 Mbase, and 184 kB for 8 Mbase, beside 2,338 kB that went directly. So the ratio is
asked of a second job, of 8 Mbase.

## A restarted peer is a black hole
After a rolling restart of the notaries, the next upload took 29 s and 30 s in two runs. A restarted process ignores its
old connections, and cannot reset them, because iroh draws its reset key afresh at each start and has no setting for it.
Dropping the connection from the pool helped new requests, but not those already on it. Closing it on any timeout would
break every transfer from a peer that is merely slow.

Now a connection that is dropped from the pool is sent a frame that must be acknowledged, and is closed if nothing comes
back in 2 s. The runbook's whole upgrade step fell from 34 s to 10 s. Without the frame, the test's slow peer is closed
too, and the test fails.

## Playing the runbook
- Replacing a host was first written as "new host first". Its notary is then refused by coordinators that do not know it
  yet, and exits. It goes last.
- One run hung with a notary that never came back, and its own log was lost. The likely cause was the stand-in for
  systemd, which took a process for dead while its other threads still held the folder's lock. Slowing those threads
  gave the same symptom in 7 of 8 restarts, and in none once the stand-in waited for the whole process.
