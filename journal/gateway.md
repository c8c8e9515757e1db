# Sessions, gateways and the leader's loop

- **Problem.** 25,000 runners each need a connection, and each answer needs a signature check. The scheduler is one thread, and any message may be lost when a
  coordinator fails.
- **Decision.** Every coordinator acts as a *gateway*: it holds runners' sessions and checks their signatures, so the leader only decides. After any broken
  link, each runner reports again what it holds and runs (its *inventory*).
- **Result.** A change of leader costs handshakes only for the dead coordinator's own runners. Keeping a silent worker's connection for 15 s kept 1,386 to 1,998
  of 2,000 starved workers online, where closing it at once kept 9 to 152.
- **Status.** Gateways and inventories are current. Sessions now [go over TLS](sessions.md), and [one failure detector](liveness.md) has replaced the rules for silence.

A *beat* is a heartbeat.

## The problem
25,000 runners need a connection each, every answer needs a signature check, and any message may be lost with a
gateway or a leader. The scheduler is one thread, and believes what it is told.

## What was built
Every coordinator holds sessions, checks signatures and signs tickets; the leader's loop only decides. Sessions on the
leader alone were rejected on paper: each failover would cost 25,000 handshakes, about 19 CPU-seconds.

- **One repair for every loss.** Links are never resumed, and queues that overflow break them. A new link asks each
  runner for an inventory. A session sends reports only to the link that carried its last inventory, so "inventory
  first" needs no flag and no sequence number.
- **Moves.** Ignoring a late `Gone` from an old gateway is not enough: a late *inventory* from it would steal the route,
  and the runner would never be heard again. So the displaced session is always closed.
- **Rates.** One fixed limit either throttles a fast worker or admits a flood. The base rate is 50 messages a second,
  and each assignment buys three more.
- **Silence is measured in time that we were awake,** so a frozen gateway does not declare its workers gone.

## Measured
`lab bench dispatch`, twice, on 8 cores of a machine whose load was above 100 on 32 cores: 7,283 and 7,556 tasks a
second, at 206 and 238 µs of coordinator CPU a task. That misses 10,000; the run got under 3 of its 8 cores, and on a quiet
machine [it is met](runs/baseline.md). Ed25519 was 28% of the leader's samples and 46% of a follower's, and the gateway's own code 1 to 2%.

## A wrong guess: closing a silent session
At first, four missed beats closed the connection. With 2,000 real workers in two starved processes, the fleet fell to
under 200 and stayed there for minutes. In one minute 4,202 sessions timed out, though no gateway stalled: each
reconnection was a handshake that starved the workers further.

Now the runner is reported gone just as soon, but its connection stays for 15 s. If it speaks, it gives an inventory and
its beat doubles, up to eight times. One run of each build, side by side at a load of about 270, sampled every 10 s from
20 s to 60 s:

| | Workers online, of 2,000 |
|---|---|
| Close at once | 9 to 152 |
| Linger, and lengthen the beat | 1,386 to 1,998 |

The job itself was *slower* in that minute with the fleet intact (157 of 160 mappers, against a finished shuffle),
probably because the starved processes had a hundred times the workers to run. Neither finished. The builds also differed
in other commits. It should be measured again on an idle machine.

## Bugs found
- The endpoint's filter held the replica, which held the endpoint, so a dropped coordinator went on voting.
- A link opened 250 ms late, because QUIC shows a stream to its peer only with the first bytes.

## The tests can fail
Each of these changes made a test fail: not checking a commitment's signer; taking a worker's finding; not checking a
ticket's signature; counting a freeze as time awake; listening to a displaced session; letting a worker ask about a job;
keeping sessions with no leader.

## Open
Strangers can fill the session slots for ten seconds at a time; there is no limit by IP address. Liars can delay
inventories above 256 KiB. An upload is abandoned seven days after it began, since the ledger does not know when it was
last active.
