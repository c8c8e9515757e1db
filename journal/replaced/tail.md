# The tail of a sealed shuffle

- **Problem.** With liars and churn, the `home` benchmark took 48 to 50 s against 33 with no checks. For its last ten seconds the uplinks were half idle,
  because some mapper's output was nearly always lost.
- **Decision.** Near the end of a shuffle, make a second replica of any mapper's output that is down to one holder. Also ask a second holder sooner for small
  pieces, and have holders serve notaries first.
- **Result.** The median time fell from 48.5 to 44.6 s, for 12% more bytes at the notaries. Only the replicas gained clearly more than the noise.
- **Status.** Replaced. [slowness.md](../slowness.md) removed the replicas. [fetching.md](../fetching.md) replaced the timers, and the way in which a holder shares its
  uplink. Holders still serve notaries first.

`home` is a benchmark of 1 Gbase on 200 workers with uplinks of 2 Mbit/s. Its *sealed* run has all checks, liars and churn. Its *unchecked* run has none, and that time is `T`.
The *price of trust* is the first time over the second. To *dial* is to open a connection. [measuring.md](../../contributing/measuring.md) has more.

## The problem
The sealed run took 48 to 50 s against 33 unchecked, so its worst price was over the aim of 1.5. We had [put that down to dials](shuffle-group.md).
A capture of every packet showed that they do matter:

| Of what workers sent in an unchecked run | MB |
|---|---|
| Pieces and shards | 712 |
| 21,500 dials, at 17 kB for both ends together | about 360 |
| Acknowledgements and keep-alives | about 70 |
| Requests, headers, sessions and the rest | about 140 |

But they were only half of the story. The sealed run sent 1,660 MB, which needs only 37 s at the 45 MB/s that the fleet reaches. For its last ten seconds the uplinks were more
than half idle. The log of attempts showed reducers finishing in bursts, each just after one lost mapper had been made again. There were four causes:

- A worker died every 0.8 s. So the last reducers were all repeats of lost ones, and each had to fetch from all 587 mappers.
- Audits had given each mapper's output a second holder, but by then a third of them were down to one. So some output was nearly always lost, and every remaining reducer waited for it.
- Where there was a second holder, a reader that had picked the dead one waited 3 s before it asked the other.
- A notary's request for a table queued behind hundreds of reducers' requests, so the median table was sealed 3 to 4 s late. A worker that died meanwhile took its table with it.

## Options
Each was run four times on an idle 32-core machine, alternately, on seeds 91 to 94. A fifth of the workers were replaced every 32 s. Each row adds to the one above.
*Trusted bytes* measure the notaries' traffic, as in [the first baseline](../runs/baseline.md).

| Sealed `home` | Seconds | Median | Trusted bytes |
|---|---|---|---|
| Before | 49.3, 48.3, 44.9, 48.6 | 48.5 | 0.345 |
| Holders serve notaries first, and workers do not probe for the path's MTU | 49.0, 45.4, 51.5, 50.0 | 49.5 | 0.35 |
| A reader asks a second holder if a small piece has not begun after 0.7 s | 46.9, 47.2, 49.3, 46.9 | 47.1 | 0.35 |
| **A mapper that is down to one holder gets another** | 44.2, 45.1, 43.9, 47.8 | **44.6** | 0.39 |

**Only the last row is clearly more than noise.** We kept the second row's changes for what they do by themselves: tables wait 1.2 s for their seal
instead of 3.1, and the unchecked run is 1.1 s shorter (three pairs of runs, on a busy machine). Without the MTU probe, a long connection sends 1% more bytes.

A replica is made by running the mapper again on another worker, which fetches the input over a downlink that is idle by then. That was done only once the first reducer had finished and eight workers had gone,
and only while no output was really lost. It costs 12% more trusted bytes, and each replica counts as a regeneration.
At full size, **simulated**, two seeds went from 1.66 and 1.67 hours to 1.53 and 1.65, and the share of work redone from 15% to 22 and 25%.

Serving notaries first had a risk: one large table could leave a holder's other readers without a byte until they timed out. So after the runs above, we limited notaries to half of a worker's uplink.
[The code of that time](../runs/baseline.md) took 43 to 47 s, at a price of 1.30. Half an uplink still doubled the others' waits, so notaries also lost their priority whenever serving every reader once took over 3 s.

## A side effect in the rate limiter
At that time a holder served its readers in *rounds*, with one short *turn* for each. Its rate limiter also had to charge for the bytes of dials, which it learned of only afterwards. So each turn could be delayed
to pay for them, by up to 3 s divided by the number of readers still waiting.

With [the budget for buffers](buffers.md), a piece of 2 kB left in one turn instead of two, so the number of readers fell during a round. The delays then added up as 3 s times (1/n + 1/(n-1) + ...), which came to 10 s, the readers' timeout.
An unchecked run had 1,350 timeouts and 105 needless regenerations. The fix was to charge for no dials while rounds were too long. `T` went from 34.7 s to 30.3 on one seed, with nothing regenerated.
Later runs, on another machine, do not show that gain: `T` there was 33 to 34 s, as it was before all this.

## What failed, or was not built
- **Sending keep-alives at different times from the two ends,** so that one end's would reset the other's timer. Their number hardly changed.
- **A smaller dial.** Of its 15 kB, 3.6 are the handshake, 2.9 were the MTU probes, 3.6 are padded answers to hole punching, and 2.4 name 40 connection
  ids for each end. iroh has no setting for the last two. Plain QUIC beside it would cost about 5 kB, but only between PCs that can reach each other without help. That
  is every pair in this benchmark and few in the world, and at full size a dial is a hundredth of a piece. We did not build it.
- **Reducers on only a third of the workers.** By arithmetic that halves the dials. But the tables then leave through a third of the uplinks, which costs as much as it saves. We did not build it.
