# Sessions over TLS

- **Problem.** A coordinator needed about 100 kB for each QUIC session, and 2.0 GB in a swarm of 25,000. An idle worker moved 3 GB a month. A killed worker looked like a slow one, and a home that blocks UDP needed the relay.
- **Decision.** Everything that a coordinator speaks goes over TLS on TCP, with nodes' keys in place of certificates. A session is an upgraded HTTP connection. Heartbeats slow to one in 5 s while a worker has no work.
- **Result.** A coordinator holds 15,000 idle workers in 300 MB, so 33,000 should take about 620 MB. An idle worker moves about 200 MB a month. Dispatch and failover take as long as before.
- **Status.** Current, in [`coordinator/ports`](../crates/nodes/coordinator/src/ports.rs) and [`runner/session`](../crates/nodes/runner/src/session.rs).

## Ports
Raft keeps a port and threads of its own, since [sharing them once stopped a grid](swarm.md#the-grid-is-unavailable). Only a coordinator's key opens anything there. Each call is one HTTP request, on a pool of connections, so a
large snapshot delays no heartbeat. Over QUIC each message carried a random number, by which a member noticed that another had restarted. TCP's reset does that, so the number is gone.

Workers come to port 443, which nearly every network lets out. The public page can be there too: a worker's first message asks for the grid's own protocol, and gets the node's key in place of the public certificate.

Anybody can make a key, so a caller passes three limits, each shared fairly by address: 768 new connections, 512 handshakes, and 512 that wait to be admitted. Only then does it count as a session.
Sessions may have all of the process's open files but 4,096, which is the sum of those limits and the other ports'. A coordinator that ran out could write no snapshot.

## Who decides that a session is idle
| Option | |
|---|---|
| A long interval for all | A PC that loses its power would be given tasks for 20 s, and the workers of a frozen leader would be missed for as long. |
| The worker says that it has nothing | Under a running job, the honest idle workers of a frozen leader would be missing from the next leader's draws of auditors for 20 s, and attackers would not. |
| The coordinator, when no job runs or the worker has no cores | Our first choice. A willing worker that got nothing while others worked moved 2,040 to 2,090 MB a month. |
| **The coordinator, when the worker has had no work of any running job** | Chosen. It needs no new message, and the first assignment brings the short interval with it. The same workers move 180 to 207 MB. |

Those figures are of the nine idle workers of twelve, over a minute in which the others fetched a mapper's input. One task of a job keeps a worker's heartbeats quick until that job ends.

This brings back the second row's danger, so a new leader guards its draws. Every coordinator remembers how many accounts the last leader had. While a coordinator is missing, and so is over a twentieth of those accounts,
no auditor of a full audit is drawn, for up to 30 s. A killed leader's workers are back at once, so only a frozen one costs that wait. [The ledger now has those accounts](bugs/draws-after-an-election.md), by name.

## A name that outlives the hosts
An invitation may name only coordinators that have been retired. The relay used to tell such a worker of the new ones. Now the invitation carries the first host's name, and any coordinator answers there with a roster that the grid key has signed.
The worker cannot know that coordinator's key, so it accepts any, and believes only the signature. A file on the operator's web server would also have done, but would have to be uploaded again after each change.

## Figures
Development builds, on four cores of a busy machine. `assay lab bench idle`, with one coordinator that is also the leader, and a limit of 20,000 open files:

| Workers | Coordinator, MB | kB for each | Its cores | A worker's MB a month |
|---|---|---|---|---|
| 2,000 | 75 | 18.8 | 0.06 | 172 |
| 8,000 | 182 | 18.0 | 0.17 | 177 |
| 15,000, with the introducer's traffic too | 300 | 17.5 | 0.31 | 207 |

That leaves out the kernel's few kB for each socket. The worker's figure is its own count, over a minute, and includes estimated headers.

| | Before (4d8dca2) | Now |
|---|---|---|
| `dispatch --tasks 100000`, tasks a second, run alternately | 10,700; 10,900; 8,600 | 10,500; 9,100; 9,100 |
| The coordinators' microseconds for each task, in the same runs | 215; 206; 228 | 201; 211; 210 |
| Seconds from killing the leader to the next assignment, in swarms of 1,000 (before: release build) | 3.0; 2.9 | 2.9; 2.9; 2.6; 2.9 |

Release builds on a quiet machine of 32 cores, at 4cc601d. The first three rows were run alternately.

| | 4d8dca2 | Now |
|---|---|---|
| `dispatch`, tasks a second | 22,100; 21,800; 22,400 | 21,200; 21,600; 22,400 |
| The coordinators' microseconds for each task | 173; 187; 182 | 176; 175; 173 |
| Failover in swarms of 1,000 on eight cores, seconds | 2.9; 2.9; 3.0 | **3.6; 3.0; 3.7** |
| Failover in the full swarm (4d8dca2 from earlier runs) | 3.2 to 3.4 | 3.2; 3.3 |
| `idle --workers 15900`, where the limit on open files leaves room for 15,904 sessions | | 325 MB, 18 kB for each, so 33,000 should take 640 MB |
| `crowd`: attempts given up; the notary's memory | | none; 189 MB, and it stayed ready |

Eight more small swarms, four at a time, failed over in 3.0 to 4.8 s. There all three coordinators share one core. We have not found why they are slower than before.
