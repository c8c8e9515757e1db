# The first user's job, simulated

`tidewater` has 10 Gbit/s and reads of even, high coverage. A citizen group has 1 Gbit/s and an ocean's reads. `tidewater-1g` and
`tidewater-100` simulate that. All figures here are simulated unless they say otherwise, and are of version 0.8.0.

## The upload
The simulator took the link to be full during an upload, but real uploads of full-size parts to ten notaries used 35 to 38% of it.
So the new profiles run the client's own window, which moved to the `fetch` crate. Each part goes to a notary at random, as its
hash would send it, and each notary has an even share of the link. The client's cores take 2 ns a base.
That was the rule of 0.8.0. The model has since followed [the new one](full-link.md).

- The upload's pace is worked out before the run. Of what workers send meanwhile, only the timing of their lines delays it.
- A tenth of the job keeps the pace of the whole one. On a tenth of the link its parts would take ten times as long, and the window
  depends on that time.
- The older profiles keep their even pace, so their times are as they were.
- The client's scratch space is not modelled, since it uses none yet.

The roofline now counts the input once even if the upload comes from within the site, since it must leave over the link before
any table can come in.

## Grouped reads and packed witnesses
The profiles have since followed the client and the kernels. The tables below are of the earlier bytes.

- The client's real rule sends plain parts while it bins the rest. Every simulated part has its share of both, where the real plain ones come first. One window holds either job.
- Grouped parts take what [the coder](read-coder.md) measured on 200 Mbases, and not at full size. Their shuffle is taken to be no smaller, for want of a measurement.
- The client's times for binning and coding, and those of packed graph tasks and seals, were measured on a busy machine.
- Spot checks now delay an upload that fills its link. They are 7% of it.

## Against real processes
`commons`, calm, seed 1, one run each. The real one shared its cores with other work, which kept them full, so this is a weak check.

| | Real | Simulated | Error |
|---|---|---|---|
| The upload, s | 199 | 221 | +11% |
| The wait, s | 565 | 360 | -36% |
| The roofline, s | 295 | 295 | |
| Input sent, times | 1.45 | 1.00 | -31% |

The real notaries sent much of the input twice, and the simulated ones did not. [The cause](#why-real-notaries-send-input-twice) is below.

The share of the link that an upload of 64 MiB parts uses, with 20,000 parts in the simulation:

| Notaries | Mbit/s | Real | Simulated |
|---|---|---|---|
| 3 | 200 | 78% | 66% |
| 5 | 200 | 62% | 50% |
| 10 | 200 | 35 to 38% | 31% |
| 10 | 1,000 | 30% | 31% |
| 10 | 10,000 | not run | 78% |

## The figures of 0.8.0
A tenth of `tidewater-1g`, with [a review every 12.5 s](simulator-speed.md). Its floor is 26,392 s, and its roofline 39,952 s.

| Seed | The wait, s | The upload, s | Input sent, times | Notaries' share of the runs | Tasks made again, of 41,656 |
|---|---|---|---|---|---|
| 1 | 102,866 | 57,963 | 1.54 | 5.5% | 10,901 |
| 2 | 104,336 | 58,105 | 1.65 | 5.5% | 10,932 |
| 3 | 104,032 | 58,213 | 1.50 | 5.3% | 11,860 |

So the wait is 29 hours, and the upload 16 of them. On seed 2 the unchecked leg takes 83,373 s, so the price of trust is 1.25. That leg's own
roofline is too high, since it counts tables that only a seal would read. The sealed leg's bytes a base are 0.259 of upload, 0.153 of
witnesses, 0.087 of result and 0.075 of other bytes inwards, and 0.259 of input and 0.176 of other bytes outwards.

A tenth of `tidewater-100` did not end, and was stopped after 14 minutes of a core. Its upload takes about a week. With 62 hours of that
left, 637 of 800 mappers were committed, 2,732 tasks had been made again, and the running reducers had fallen from 384 to 18. From
there on 94% of the time went into searches for a worker, in `placement::choose`.

## Why real notaries send input twice
A reply sends 12 KiB unasked, and then waits a round trip for its reader's credit. Meanwhile the notary begins other replies. So many
have begun, and the younger ones then stand still behind the older. Their readers take that for a notary that has stopped, and ask the
second one. Two transfers that have both begun run on until one ends, and both notaries serve in the same order.

A real `commons` of 40 workers and 0.6 Gbases behind 12 Mbit/s sent the input 1.39 times, of which tasks that were made again explain 0.14.
In a hostile run of that size, one notary was sending to ten readers at once. The simulator has no credit, and sends to one. An experiment
gave it credit, with a round trip of 0.2 s, and tried two changes to the fetch plan:

- **Queued:** a notary's reply that has sent no more than its first credit counts as queued.
- **Behind:** of two notaries that send one piece, the one that is behind is cancelled.

| Credit | Changes | Calm, seed 1: s | Input sent | Hostile, seed 11: s | Input sent |
|---|---|---|---|---|---|
| Not modelled | | 360 | 1.00 | 508 | 2.30 |
| The first 12 KiB | | 407 | 1.29 | 751 | 3.76 |
| The first 12 KiB | Queued | 360 | 1.01 | 513 | 2.31 |
| Also 32 KiB at a time, 5% of it 0.6 s late | | 446 | 1.45 | 911 | 4.34 |
| The same | Queued | 429 | 1.36 | 935 | 4.07 |
| The same | Queued, behind | 373 | 1.01 | 644 | 2.60 |

The real link lost 5.2% of its inward packets. The window and the delay are guesses, so the match with 1.45 is partly luck. The real figure
also counts pieces that passed through notaries. The first credit moves a tenth of `tidewater-1g` by only 1%, since its parts are large.
Neither the model nor the changes are in the code, and the changes have not run on real processes.
