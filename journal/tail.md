# The tail of a sealed shuffle

- **Problem.** With liars and churn, the `home` benchmark took 48 to 50 s against 33 with no checks. For its last ten seconds the uplinks were half idle,
  because some mapper's output was nearly always lost.
- **Decision.** Near the end of a shuffle, regenerate a spare copy of any mapper's output that is down to one holder. Also hedge small transfers sooner, and
  serve notaries first.
- **Result.** The median time fell from 48.5 to 44.6 s, for 12% more bytes at the notaries. Only the spare copies gained clearly more than the noise.
- **Status.** Replaced. [slowness.md](slowness.md) removed the spare copies, and [fetching.md](fetching.md) the hedge's timers and the rules for crowded
  uplinks. Holders still serve notaries first.

`T` is a job's time with no checks, liars or churn. A *dial* is the opening of a connection. [measuring.md](../docs/measuring.md) describes the benchmarks.

## The problem
Sealed, `home` took 48 to 50 s against 33 unchecked, and its worst run was over the aim of 1.5. We had [put that down to dials](shuffle-group.md).
A capture of every packet says that this was half of the story.

| Of what workers sent in an unchecked run | MB |
|---|---|
| Pieces and shards | 712 |
| 21,500 dials, at 17 kB for both ends together | about 360 |
| Acknowledgements and keep-alives | about 70 |
| Requests, headers, sessions and the rest | about 140 |

The sealed run sent 1,660 MB, which is 37 s at the 45 MB/s that the fleet reaches. For its last ten seconds the uplinks were more
than half idle. The log of attempts showed reducers finishing in clumps, each clump just after one mapper had been restored:

- A worker died every 0.8 s, so the reducers that were left were all repairs, and each needed all 587 mappers.
- Audits had given each mapper a second holder, but at that rate a third of them are down to one by then. So some output was nearly always lost.
- Where there was a second holder, a reader that had picked the dead one waited 3 s to ask it.
- The median table was sealed 3 to 4 s after the median commitment, as one stream among hundreds. Their workers went on dying meanwhile.

## Options
Four runs each on an idle 32-core machine, in turn, on seeds 91 to 94, with the churn of `T` = 32 s. Each row adds to the one above.

| Sealed `home` | Seconds | Median | Trusted bytes |
|---|---|---|---|
| Before | 49.3, 48.3, 44.9, 48.6 | 48.5 | 0.345 |
| No MTU probe from volunteers, and notaries read first | 49.0, 45.4, 51.5, 50.0 | 49.5 | 0.35 |
| A small transfer that has not begun is hedged after 0.7 s | 46.9, 47.2, 49.3, 46.9 | 47.1 | 0.35 |
| **A mapper that is down to one holder gets another** | 44.2, 45.1, 43.9, 47.8 | **44.6** | 0.39 |

**Only the last row is clearly more than noise.** We kept the second for what it does by itself: tables wait 1.2 s for their seal
instead of 3.1, and the unchecked run is 1.1 s shorter (three pairs, on a busy machine). Without the probe, a long connection sends 1% more.

Spares are made only once the first reducer is done and eight workers have gone, and only while no output
is really lost. They are made from the input, over downlinks that are idle. The price is 12% more trusted bytes, and they count as regenerated.
At full size, **simulated**, two seeds went from 1.66 and 1.67 hours to 1.53 and 1.65, and the share of work redone from 15% to 22 and 25%.

After those runs, notaries were held to half of a worker's uplink, and to no more than any reader while a crowd's turns come late, lest a large table leave
the others in silence. [The final code](baseline.md) takes 43 to 47 s, at a price of 1.30.
That still doubled a round, so they now queue with the rest once a round takes over 3 s. The runs above had neither rule.

## A round that got longer as it got shorter
With [the budget for buffers](buffers.md), a piece of 2 kB leaves in one turn instead of two. An unchecked run then had 1,350 timeouts and 105 false
regenerations. Each turn may repay dials up to its share of a 3 s round, and the share grew as the crowd was served: the sum is harmonic, and came to 10 s.
Now no debt is repaid while turns come late. `T` went from 34.7 s to 30.3 on one seed, with nothing regenerated. The final runs, on another machine, do not show
that gain: `T` there is 33 to 34 s, as it was before all this.

## What failed, or was not built
- **Keep-alives out of step**, so that one end's would put off the other's. Their number hardly changed.
- **A leaner dial.** Of its 15 kB, 3.6 are the handshake, 2.9 were the probes, 3.6 are padded answers to hole punching, and 2.4 name 40 connection
  ids for each end. iroh has no setting for the last two. Plain QUIC beside it would cost about 5 kB, but only between PCs that can reach each other without help. That
  is every pair in this benchmark and few in the world, and at full size a dial is a hundredth of a piece. We did not build it.
- **Reducers on a third of the workers,** on paper: half the dials, but the tables then leave through a third of the uplinks, which loses it all again.
