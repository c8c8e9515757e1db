# Scaling over separate machines

- **Problem.** Every benchmark had run on one machine, with no delay or packet loss. We did not know whether more workers or more notaries make a job faster.
- **Decision.** Measure on up to 100 workers, each on a machine of its own, with delay and loss. Keep Cubic as the congestion control, but have it ignore a rare
  loss when the round trip shows no queue.
- **Result.** Four times the workers finished a job 2.1 times as fast, and twice the notaries served twice the bytes. With liars and churn, jobs took 1.24 to
  1.62 times as long as with no checks.
- **Status.** The congestion control is current. The figures date from before [the present scheduler](../slowness.md), and [terabyte.md](terabytes.md) has later
  ones. Workers now [ask the notaries that store a part](../copies.md).

Four times the workers finish the same job 2.1 times as fast, and 20 Gbases take about 130 s on 100 of them. Links are the limit:
the workers' uplinks in a small fleet, and the notaries' as well in a large one. All the jobs on this page gave the root of
`assay reference`, every liar was convicted, and no honest worker was.

## The set-up

Each node is a virtual machine of its own. Three coordinators (2 cores), six notaries (4 cores) and the client (8 cores)
share a site. Workers have one core and 4 GB. They are 50 ms from that site and 80 ms from each other, there and back, with
5 ms of jitter, and one packet in a thousand is lost each way. The network caps what a worker sends to its peers at 20 Mbit/s,
and what a notary sends to workers at 200. Workers run with `--upload 20 --download 100`, and notaries with `link_mbit = 200`.
Traffic inside the site is not capped.

The reads are `assay lab reads --bases 1.25G --shape metagenome --seed N`, as FASTA: N from 1 to 4, or to 16 for the large job.
The clock runs from the start of `job submit`, on a grid founded for that job. *Unchecked* has no checks, liars or losses.
*Sealed* has four liars (`always`, and `once` in each of count, shuffle and graph), and loses a tenth of the workers for
good. In the small job their processes are killed as the last mapper commits. In the large one ten machines are destroyed,
one every 7 s from the 37th. Every machine recorded its interface's counters and its CPU each second.

The emulated network runs on the machines' own cores, and processors differ by up to a factor of two.

## How the time scales

Commit 3e537f8. Every run of it is shown, apart from one with a narrower shuffle, below.

| Workers | Gbases | Unchecked, s | Sealed, s | Price of trust |
|---|---|---|---|---|
| 25 | 5 | 59.9 | 90.0, 91.7 | 1.50, 1.53 |
| 50 | 5 | 42.7 | 54.3, 62.7 | 1.27, 1.47 |
| 100 | 5 | 31.5, 32.8, 33.3 | 42.2, 43.7, 44.1 | 1.29 to 1.34, over the median |
| 100 | 20 | 101.3 | 129.9 | 1.28 |

Four liars are a sixth of 25 workers, so that fleet ends with 19. In the large job no worker passed 494 MB of memory, and no
notary 662 MB of memory or 3.7 GB of disk.

## What limits it

Seconds, from the first sealed run of each. The last three rows are what was used, over what there was to use.

| | 25 workers | 50 | 100 | 100, 20 Gbases |
|---|---|---|---|---|
| The upload is acknowledged | 6 | 6 | 5 | 21 |
| The last mapper commits | 28 | 27 | 22 | 88 |
| Half of the reducers have | 63 | 42 | 35 | 104 |
| Finalized | 92 | 54 | 44 | 130 |
| The mean worker's uplink is busy for | 56 | 31 | 19 | 63 |
| The mean notary's link out | 12 | 10 | 10 | 62 |
| The mean worker's core, by the worker itself | 14 | 9 | 6 | 21 |

- **On 25 and 50 workers, uplinks.** In mid-shuffle the mean uplink carries 16 to 19 of its 20 Mbit/s, while notaries idle.
- **On 100, the small job is too short.** The upload, the slowest mapper, the workers' loss and the last lie's repair
  come one after another, and none shrinks with the fleet. Pieces are also down to about 25 kB, and the same unchecked job puts
  2.5, 2.9 and 3.8 GB on the uplinks of 25, 50 and 100 workers. We did not find out how much of that is dials, requests or
  acknowledgements. With 100 × 100 tasks it is 3.4 GB, but takes 37.7 s.
- **The large job waits for both kinds of link.** For the first 50 s the notaries send 160 to 190 of their 200 Mbit/s: 9.2 GB in
  all for 5 GB of input, since mappers are audited once workers begin to leave. Later they take in tables at the full 200.
- **Not CPU**, on the whole. With 100 workers a core is up to 80% busy in the shuffle, and the slowest are full, but the worker
  accounts for about a third of it. We take the rest to be the emulated network. A coordinator used at most 27 CPU-seconds.

## Twice the notaries

100 honest workers and 2.5 Gbases, sealed, with `link_mbit = 60`, so that notaries are what is scarce. One run each, on a build
that still audited every mapper. Rates are those of the best three seconds.

| Notaries | 3 | 6 | 12 |
|---|---|---|---|
| Serving, Mbit/s | 180 | 360 | 720 |
| Taking in tables to seal, Mbit/s | 180 | 360 | 690 |
| Seals by each notary | 196 to 204 | 98 to 102 | 46 to 56 |
| From the acknowledgement until 95% of mappers commit, s | 27.5 | 15.4 | 9.3 |
| From half of the tables committed until all is proven, s | 15.2 | 7.8 | 5.9 |
| The whole job, s | 52.7 | 33.2 | 26.9 |
| CPU-seconds of each notary | 30 | 20 | 12 |

**What they can serve and seal doubles, where their links are the limit.** The job's time does not halve, since with twelve the
workers' uplinks take over.

**Their CPU scales less well:** each doubling leaves a notary 60 to 67% of its work, not half. Part of the reason is that a
worker asks any notary for a part, and all but three must first fetch it from another. Asking the part's owners has not been
tried. With each notary held to one core and 200 Mbit/s, the upload took 9.4, 5.4 and 3.7 s, and the job 38.7, 27.3 and 25.3.

## What the delay exposed

**One loss in a thousand held a connection to about 10 Mbit/s.** Cubic takes every loss for congestion, and a mapper reads its
part over one connection. On 25 workers the notaries' links stood three quarters idle, and mappers took 50 s over 8 s worth of
input. No run on one machine could have shown it. Pairs of runs, each pair from one source but for the controller:

| Seconds | Cubic | The other | |
|---|---|---|---|
| BBR, 25 workers, unchecked | 75.2 | 64.1 | |
| BBR, 25, sealed | 101.2 | 82.9 | |
| BBR, 50, sealed | 63.6 | 59.2 | Workers sent up to 37 Mbit/s into their 20, and 16% more bytes. |
| BBR on notaries alone, 100, sealed | 45.3 | 46.4 | The upload took 9.4 s, against 6.0. |
| Cubic, deaf to stray losses, 25, unchecked | 81.6 | 73.2 | The last mapper committed at 34 s, against 54. No more bytes were sent. |

BBR (commit 7703d57) gained most, but dozens of its connections flood one uplink: in two runs, workers lost their sessions. That is
no way to treat a volunteer's line. So we kept Cubic, which now [ignores a loss](../../crates/infra/p2p/src/congestion.rs) if it is rare
and the round trip shows no queue. How that shares a line with other traffic was not measured.

**Eighty mappers do not divide among 25 workers.** The five with a fourth sent 121 MB, against a mean of 97, and every reducer
waited for them. The planner now rounds a width up to a multiple of the fleet. The busiest worker then sent 102 MB, and the
job went from 73.2 to 59.9 s, though other changes came between those two builds.

## Wrong guesses, and what was not tried

We expected 25 workers to wait only for their uplinks, and the notaries' links to take over between 65 and 130 workers. The second
held. The first held only once the congestion control was mended.

No worker was behind NAT, all had the same line, and no trusted node failed in these runs. [torture.md](../torture.md) has the faults.

## On the final code

Commit b384953, with the same set-up on other machines. Every run is shown. The controls are five runs of a build from before
[the budget for buffers](../replaced/buffers.md) and [the work on the tail](../replaced/tail.md), on these same machines.

| Workers | Gbases | Unchecked, s | Sealed, s | Price of trust | Controls, s |
|---|---|---|---|---|---|
| 25 | 5 | 63.4 | **102.5, 95.6** | **1.62, 1.51** | 63.1 unchecked, 84.9 sealed |
| 50 | 5 | 44.7 | 60.3, 58.2 | 1.35, 1.30 | |
| 100 | 5 | 33.8, 36.0, 31.8 | 48.3, 42.0, 48.2 | 1.24 to 1.43, over the median | 45.8 and 43.3 sealed |
| 100 | 20 | 117.4 | 131.8 | 1.28, without the uploads | 107.6 unchecked |

The large unchecked run's upload took 32 s instead of about 22, for no reason that we found. With it the price would read 1.12.

**None of this is faster than before, and sealed on 25 workers looks slower.** There the last reducer first commits at about 90 s, against 67 in the
control, and for the 20 s before that the uplinks carry a third of what they could. We did not find the cause. What shortened `home`'s tail is meant for
small pieces and steady churn, and these jobs have neither.
