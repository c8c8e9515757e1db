# The first user's job, simulated

`tidewater` has 10 Gbit/s and reads of even, high coverage. A citizen group has 1 Gbit/s and an ocean's reads. `tidewater-1g` and
`tidewater-100` simulate that. All figures here are simulated unless they say otherwise, and are of version 0.8.0.

## The upload
The simulator took the link to be full during an upload, but real uploads of full-size parts to ten notaries used 35 to 38% of it.
So the new profiles run the client's own window, which moved to the `fetch` crate. Each part goes to a notary at random, as its
hash would send it, and each notary has an even share of the link. The client's cores take 2 ns a base.

- The upload's pace is worked out before the run. Of what workers send meanwhile, only the timing of their lines delays it.
- A tenth of the job keeps the pace of the whole one. On a tenth of the link its parts would take ten times as long, and the window
  depends on that time.
- The older profiles keep their even pace, so their times are as they were.
- The client's scratch space is not modelled, since it uses none yet.

The roofline now counts the input once even if the upload comes from within the site, since it must leave over the link before
any table can come in.

## Against real processes
`commons`, calm, seed 1, one run each. The real one shared its cores with other work, which kept them full, so this is a weak check.

| | Real | Simulated | Error |
|---|---|---|---|
| The upload, s | 199 | 221 | +11% |
| The wait, s | 565 | 360 | -36% |
| The roofline, s | 295 | 295 | |
| Input sent, times | 1.45 | 1.00 | -31% |

The real notaries sent much of the input twice, and the simulated ones did not. The cause is not known.

The share of the link that an upload of 64 MiB parts uses, with 20,000 parts in the simulation:

| Notaries | Mbit/s | Real | Simulated |
|---|---|---|---|
| 3 | 200 | 78% | 66% |
| 5 | 200 | 62% | 50% |
| 10 | 200 | 35 to 38% | 31% |
| 10 | 1,000 | 30% | 31% |
| 10 | 10,000 | not run | 78% |

At 31%, the upload of `tidewater-1g` alone takes about 19 hours. No run of that profile or of `tidewater-100` is recorded yet.

## The simulator's own time
It is no faster than it was. In four seconds of a tenth's upload, in the dev profile, over half of the samples were in searching and
walking B-trees. The named callers were the scheduler's `review_runners` and `measure_uplink`.
