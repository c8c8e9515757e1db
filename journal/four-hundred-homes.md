# Four hundred homes: a storm of dials

- **Problem.** `assay lab bench homes --workers 400 --link 5/1 --bases 10G` had never finished. The aim was 2.8 times its floor.
- **Cause.** Each reducer dialled each holder about five times, and a worker that was short of CPU let handshakes time out in its own queue.
- **Result.** 308 s, which is 2.70 times the floor, with the right root. That is one run, on one seed, which was also the seed of the diagnosis.
- **Status.** Current. Only one of these runs has the work during the upload, and none has later changes to the scheduler. Nearly all reported that the machine was the limit.

## The roofline

The uplinks carry 55 MB/s, so the 6.0 GB of shuffle and the result give a floor of 114 s. The homes must also send 0.7 GB of tables, 7% of headers and acknowledgements, and 0.7 GB for one dial of each of 112,000 pairs.
At the 90% of a line that [the governor](governor.md) uses, that is 165 s. No line can start before the upload and its first mapper, 15 s in. So about 1.6 times the floor is the limit of this design.

## The runs

Seed 5102, calm, on 24 cores, of which six were shared with other work.

| | Seconds | Over the floor | QUIC's Initial packets | Wire over payload | Workers' CPU, s | Made again |
|---|---|---|---|---|---|---|
| With governed downloads | stopped at 406, 99% done | over 3.55 | 1,951,000 | over 1.6 | 4,868 | 181 |
| And names learned whole, and dials that pay in turn | 329 | 2.88 | 666,000 | 1.35 | 3,893 | 201 |
| And pieces that wait behind the socket's queue, in a build with link-time optimisation | 308 | 2.70 | 290,000 | 1.28 | 3,400 | 102 |

A run takes most of a machine for six minutes, so the two changes of each row were not measured apart.

1. **Names came in batches.** A reducer asks a notary for its pieces' names, 256 at a time, and began to fetch each batch at once. The next query is 8 kB, and shared the uplink evenly with 32 dials, so it took 8 s or more.
   By then the connections had closed, and the next batch needed the same holders. With 150 homes the queries were quick enough to hide this. Now a long list is [learned whole](../crates/nodes/runner/src/fetch/names.rs), and all dials together have one share of the uplink.
2. **The socket's queue had no bound.** The shaper made up for 10 ms of lateness, and the limiter for 25. So in a worker that seldom got a core, pieces entered faster than packets left. Three such workers caused a fifth of 14,600 timeouts,
   on lines that were half idle. Both now allow the same, and each quantum of a piece passes through the shaper's queue.

No test guards either. The benchmark's count of Initial packets shows them.

**Wrong guesses:** that the holders on the slowest lines were drowning in handshakes (one was; the rest were on fast lines), and that some function would stand out in a profile. None had over 2.5%.
A worker wakes for nearly every packet, with cold caches, and spends about 200 microseconds on it. The emulated network takes another eighth of the machine.

## Where the 308 s go

| Seconds | |
|---|---|
| 0 to 60 | Upload, input and dials, with the cores full. The uplinks rise slowly to 80%. |
| 60 to 175 | The shuffle, at 85 to 90% of the uplinks. |
| 175 to 245 | A tail, of which the last 35 s wait for PCs that nobody can reach. In the run before, those had 1.3 times their share of the mappers. |
| 245 to 308 | No reducer can end before the last holder, so the tables go up only now. Then shards and the summary. |

## 150 homes

Seed 5101 but for one row, one run each, on 18 cores. All had the right root.

| | Over the floor | Wire | Operator | Lost | Owner's p95, ms |
|---|---|---|---|---|---|
| Aim, calm | 2.2 | 1.3 | 1.7 | 1% | 60 |
| Before, beside a compiler | 2.35 | 1.22 | 1.72 | 0.2% | 76 |
| Governed downloads, with a first credit of 32 KiB | 2.26 | 1.22 | 1.64 | 0.5% | 69 |
| All changes, with link-time optimisation | 2.12 | 1.21 | 1.61 | 0.1% | 54 |
| Seed 5104, with the work during the upload too | **2.23** | 1.21 | 1.52 | 0.1% | 48 |
| Liars and churn (aim 2.6): 4 convicted, 33 replaced | 2.35 | 1.29 | 1.81 | 0.1% | 49 |
| Half of the NATs symmetric (aim 2.2) | **2.41** | 1.18 | 2.77 | under 0.1% | 47 |
| No UDP (aim 2.2) | 2.19 | 1.19 | 3.80 | under 0.1% | 40 |

With seed 5104 the last 25 s waited for three reducers, on idle lines. With half of the NATs symmetric, only the other half's lines carry tables, and twelve reducers ended 30 s after the rest.

## Starvation

    assay lab bench homes --seed 5103 --workers 40 --bases 2200M --legs calm --starve workers --starve-at 30

One run each, before the second change above. All had the right root. The cores were full until the trial began, so its baseline is poor. The benchmark counts outputs that are made again until the job's end, which includes the ordinary tail.

| Held to a quarter | Made again in that minute and the next 20 s; by the end | Dials a second, before and meanwhile | Back at full speed |
|---|---|---|---|
| Notaries | 0; 2.7% | 66, 53 | The lines stayed over 80% full. The benchmark says never, since its baseline included the input's download. |
| Coordinators | 0; 5.0% | **26, 50** | The lines stayed 90% full. Reducers were still starting, and each dials. |
| Workers | **6.0%; 9.2%** | 65, 42 | At once |

Starved workers miss the aim of 5%. Of their 52 outputs, 50 were made again *after* the trial. We take it that the scheduler went by rates from the starved minute. It is not mended.

## A worker's memory

Two workers of one core and 1 GB each had twelve reducers at once, each of 125 MB from 2,000 mappers (`lab bench pilot --workers 2 --bases 5G --mappers 2000 --reducers 24`, with no limit on the links). The peak was 0.86 GB, of a limit of 1.5.
In a real terabyte on 800 workers, the honest ones had 0.65 GB at the median and 1.07 at most. Two *liars* reached the limit, because the lab's forger lays a whole table open. It now sorts in place, which has not been tried at that size.
