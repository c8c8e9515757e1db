# Probes filled a share of the operator's link

- **Problem.** A worker probed its line ten times a second while it passed any bytes at all. Every probe crosses the operator's link, and ends at one of the first three notaries. No simulation charges for them.
- **Decision.** A worker that uses under a quarter of its rate rests between rounds of three probes, for as long as [the heartbeat](../crates/nodes/coordinator/src/heartbeat.rs), which grows with the fleet.
- **Result.** Among 25,000 workers, one that trickles sends 1.2 probes a second in place of 10. That is on the modelled line: no real fleet of ours is large enough to rest for long.
- **Status.** Current. The code is in [`governor/rounds`](../crates/core/governor/src/rounds.rs).

## How we knew
We counted the packets at the routers of [a run with 1,001 workers](runs/first-users-terms.md), during its upload.

| Into the operator's site | Packets a second | Mbit/s | With 25,000 workers |
|---|---|---|---|
| Probes | 8,200 | 7.4 | Up to 185 Mbit/s, if all pass some bytes |
| Heartbeats and reports, with their acknowledgements | 7,900 | 6.8 | About 17, since heartbeats are held to 10,000 a second |

So 82% of the workers were probing. The three notaries that answered had one core each, which was full, while the other 37 were about half idle.
At full size, reducers collect small pieces for hours. If they and their holders are 10,000 workers, their probes took 7% of the link, and now take 1%. Both are estimates.

## The options
The figures are the share of a line of 20 Mbit/s that a worker uses in the first three seconds after it has trickled for five minutes: the median, and the worst tenth, of 100 seeds.

| Option | Jitter of 5 ms | Of 15 ms | Verdict |
|---|---|---|---|
| No rests | 0.99, 0.97 | 0.91, 0.75 | |
| **Rests of 2.5 s** | 0.99, 0.88 | 0.90, 0.58 | Chosen. A rate that a hiccup has cut comes back more slowly. |
| The same, but no rest while the rate is below its best | 0.99, 0.92 | 0.83, 0.53 | We expected it to remove that cost. It did not, so it is left out. |
| Rests of one length in every fleet | | | Not built. A small grid would have too few reports to find [the site's queue](site-queue.md). |
| Spread the probes over all notaries | | | Not built. It spares three cores, and not the link. |

The first probe after a rest is alone, so it no longer cuts the rate by itself.
