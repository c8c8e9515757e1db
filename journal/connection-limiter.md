# The connection limiter: who gets a handshake

- **Problem.** When a coordinator died, its workers all reconnected at once and overloaded the others, which then lost their own workers too. Also, one host
  could keep everybody out by starting handshakes and never finishing them.
- **Decision.** A coordinator admits 128 QUIC handshakes at a time, shared fairly among source addresses. While it has to turn handshakes away, it lengthens the
  workers' heartbeat interval by up to four times.
- **Result.** With the coordinators short of CPU, 95% of 6,000 workers were back in 33 and 68 s in two runs, where before they never were. The price is that a
  dead worker is noticed later for a while.
- **Status.** The limiter is current. Coordinators [no longer speak QUIC](sessions.md), nor lengthen the heartbeat. The HTTP servers now use [the same limiter](#one-limiter-for-every-server).

Below, a *dial* is the opening of a connection, a *place* is a slot for one handshake, and a *beat* is a heartbeat. A dial is *put off* when it is ignored, and *challenged*
when it is sent a QUIC Retry. A *leg* is one of the runs that a benchmark compares.

With three cores for all coordinators, a leader's death [cost 25,000 workers four minutes](swarm.md). And one host could take all
2,048 places for handshakes, by never finishing any.

## A smaller collapse
6,000 idle workers, with the beat of 24,000. The coordinators share one core, of which calm takes half. When the leader is killed,
two busy loops take two thirds of that core, as a job would. In the *freeze* the survivors are also stopped for 12 s, which ends
nearly every session. The machine was very busy (load 50 to 175 on 32 cores), so like runs differ by a factor of two. Each cell
lists all its runs. The workers of the dead leader notice only after 10 s.

| Seconds until 95% are back | Kill | Freeze |
|---|---|---|
| Before | never: 1,316 left at 60 s; 676 at 90 s | 2,635 back at 110 s |
| Only 128 handshakes at once | never: 3,204 left at 60 s | |
| Only 32 | never: 3,978 left at 70 s | |
| 128, and four times the beat once a dial is put off | 31, 31 | 85 |
| The same with 300 | 64 | 5,367 back at 90 s |
| 128, refusing instead of ignoring, and four times the workers' pauses | | 4,428 back at 100 s |
| 128, ignoring, and four times the workers' pauses | | 89 |
| **As built:** 128, and the beat stretched by degrees | 68, 33 | 105 |
| The same with 64 | 43 | |
| The same with 128, but challenging from 16 on | 34 | |

The trials before the last three rows challenged earlier, and some freed a place after a second. The last few workers take 6 to over 25 s more.

**We blamed the handshakes, and were half right.** Limiting them only slowed the collapse. The beat is set to keep the grid at
10,000 beats a second, so a gateway that loses sessions makes the rest beat faster, and gains nothing. Now the beat is stretched,
up to four times and to 10 s, while dials are being put off (`gateway/overload.rs`). A burst of a second changes nothing. The price: for up
to half a minute after a crowd, a dead worker or coordinator is noticed that much later. The leader does not know of the stretch,
so if a strained coordinator dies, some of its workers' tasks are run again.

**Workers already backed off well enough.** A dial that is ignored is repeated by QUIC at doubling intervals, no caller sees an
error, and the packet that does get a place is fresh. Refusals and longer pauses gained nothing, so the session's code is unchanged.

## With enough cores
On three cores and with no busy loops, all 6,000 were back after 12.2 s, before and after. In five rough legs of a swarm of 2,000,
scheduling resumed after 2.4 to 3.0 s before, and 2.4 to 3.7 s after; the jobs took 14 to 19 s, and 13 to 34 s. In the three later
runs in which we watched, the one of 3.7 s among them, no dial was put off. The builds also differed in other ways. At 25,000, [failover is as quick as before](swarm.md#on-the-final-code).

## Shares
Our first rule let an address take a place only while more were free than it held. But eight addresses, arriving in turn, would
halve 192 places down to none. Now the address that holds the most loses its oldest handshake to one that holds at least two
fewer, much as at the HTTP servers. With a difference of one, an honest crowd would push each other out. One address, such as a
campus or the lab, has every place while nobody else wants any. Beyond half of the places, a caller must first answer a Retry.
Those who have not count as one address, so forging another's takes nothing from it.

**A challenge must go out on one path only.** A real worker's dial comes directly and through the relay, and each copy got a Retry. The
caller keeps the first token, moves to the path of the second, and is refused there: 60 of 60 such dials failed on loopback, and 39 in another run.
The runs above had no relay. Now a dial waits 50 ms for its copies before it is challenged, and none of 240 failed. Paths that differ by more were not tried.

Only coordinators' public sockets have 128 places. All others keep 2,048 and challenge from 1,024 on, as before, so a
shuffle's readers are not put off unless there are over 2,048.

## One limiter for every server
The HTTP servers and the relay had a second implementation of these shares. Now all use [`ConnectionLimiter`](../crates/infra/limits/src/connections.rs), and QUIC adds only
its Retry. The two differed in two rules, and each side took one from the other:

| Rule | From | Effect on the other |
|---|---|---|
| The origin with the most slots yields only to one that holds at least **two** fewer. | QUIC | At HTTP servers and the relay, a difference of one used to be enough. So when every slot was held by a different address, each newcomer evicted somebody, and honest clients could evict each other before any had finished. Now the newcomer is refused, and tries again. |
| It yields to anybody once its oldest connection is 30 s old. | HTTP | None, since a handshake times out after 10 s. |

**The price** is in that same case. An attacker with as many addresses as there are slots (768 at an HTTP server, 1,024 at the relay), who renews its connections every 30 s, now
keeps newcomers out altogether. Before, a newcomer got in, and stayed until the attacker had opened that many more connections. This change was reasoned, and not measured.

A runner's limit on its peers' connections stays separate. It shares out bytes of memory among authenticated keys, and not slots among addresses.

## Do the tests guard it?
Each of these was broken, and a test failed: yielding, the difference of two, the challenge, ignoring rather than refusing, and
the stretch. The tests' hostile host makes real dials from 127.0.0.2, through a filter that lets it hear nothing but Retries.
