# Running a large task on the idle cores

- **Problem.** A full-size reducer computed for over 100 s on one core, while its volunteer's other cores and the operator's link were idle. The job waits for that after the upload, at its end, and for each notary's run of a disputed task.
- **Decision.** A mapper or reducer with over 4 MiB of input borrows the cores that no other attempt is using, and gives each back between two units of work.
- **Result.** A full-size mapper is 1.6 times as fast on two cores and 2.5 times on four, and a reducer 1.9 and 2.4 times. The bytes are the same. Simulated jobs end 2 to 4% sooner.
- **Status.** Current. The code is [`program/idle_cores`](../crates/core/program/src/idle_cores.rs) and [`runner/fair_cpu/loans`](../crates/nodes/runner/src/fair_cpu/loans.rs).

## The design

A kernel divides its work into units that follow from its input alone. Threads take them in order, and what they make reaches one consumer in that order. Whichever thread finds the consumer free runs it, so no thread works without a core.

| Step | A unit | What stays in order |
|---|---|---|
| A mapper's scan | A part | Nothing. Each thread fills blocks of its own, and all share the bins' memory and files. |
| A mapper's sort | Four of its 1,024 bins | Pieces that span two units are encoded by the consumer, since their frames depend on all that came before. |
| A reducer | A pass, which is about 512 KiB of input and at least one bucket | Reading each piece: a pass locks the next group of pieces before it lets go of the last. The frames' headers and the spectra. |

A loan is an entry in [the runner's queue](fair-cpu.md), so it counts against the volunteer's cores, is charged to its job, and brings that core's memory. It is due back when another computation waits, when a more urgent one wants to borrow,
when the limit is lowered, when a user's kernel has taken memory, and when the attempt ends, as it does at a pause. The wait for that is one unit: a fraction of a second, or the time of one hot bucket.

| Option | Why not |
|---|---|
| Fix the threads when the task starts | A task that came later would wait for minutes, and cores that came free would stay idle. |
| Rayon, or our `in_parallel` | Neither gives a thread back in mid-task, or bounds what waits for an ordered output. |
| More and smaller reducers | The pieces grow with the product of the widths. It does not help one disputed task on a notary. |
| Divide a reducer into a range of buckets for each core | Each thread would decode every piece up to its start, and hold all pieces open. |
| Graph tasks too | They are a sixth of a reducer's time, and a reducer's machine runs several at once. |

## The same bytes

An output that depended on the cores would convict honest workers, and so would a rejection that did. The tests in [`tests/idle_cores`](../crates/programs/tidewater/src/tests/idle_cores.rs) run each task on one to seven cores, which also come and go,
with and without spilling, and on damaged input. Two traps were found by reading. A reducer's limit on k-mers was a field of its counter, so each thread would have had the whole limit. And a pass that fails leaves
the readers half moved, so it must stop the others before it unlocks them.

## What it gains

The `idle_cores` example, in a release build, with `ocean` reads and 500 MB for each core. Seconds, as the median (worst) of three, with the cores taking turns. The machine had a load of about 100 on 32 cores,
and the example had a high priority on four of them. The output is collected in memory, by the consumer. All outputs of a task had the same hash.

| One task of 20 TB | One core | Two | Four |
|---|---|---|---|
| A mapper: 622 MB of plain parts, for 4,000 reducers | 13.0 (14.9) | 8.3 (9.3) | 5.3 (6.6) |
| A reducer: 512 buckets, 1,349 MB from 4,000 mappers | 25.9 (27.4) | 14.0 (14.6) | 11.0 (12.1) |

Four cores are far from four times. In a profile of the mapper's sort, 2.8 were busy, most likely because the consumer was growing the output's buffers. A reducer has spells with one or two busy cores, which fit a hot bucket that fills the backlog of 31 MB.
More than four cores were not measured, nor were grouped parts.

On one core the old mapper took 13.0 s, once. For 100 Mbases in 48 small mappers, the old and the new took 0.59 and 0.53 s, and their reducers 0.51 and 0.53 (medians of three, which varied by a fifth).

**My first version gained almost nothing beyond two cores:** the mapper took 13, 9.5 and 9.3 s. I had guessed that encoding was too short to matter, and left it all to the consumer. That version also spilled under the bins' one lock, and woke every waiting thread for each 32 KiB.
The three were mended together, so what each gained is not known.

## In the simulator

A task takes `s + (1 - s) / cores` of its time, with `s` = 0.25 for a mapper and 0.15 for a reducer, and no less than its share of the cores allows. That is 1.6 and 1.7 times on the two cores of a simulated volunteer, as measured.
On four cores it flatters a reducer, with 2.8 times against 2.4, and a notary's eight or sixteen are an extrapolation.

Simulated seconds, with liars and churn, for seeds 101 and 102. They are from before the fleet kept copies of the input, and have ungrouped reads and unpacked witnesses.

| | One core a task | Idle cores | And parts scanned as they arrive |
|---|---|---|---|
| `tenth`, at 10 Gbit/s | 4,076; 4,014 | 3,814; 3,949 | 3,758; 3,948 |
| Its link's idle time | 410; 464 | 284; 386 | 250; 348 |
| `tidewater-1g-tenth` | 45,415; 45,225 | 44,174; 44,638 | 44,377; not run |
| Its link's idle time | 2,632; 1,710 | 1,751; 1,758 | 2,178; not run |

So idle cores gain 4% at 10 Gbit/s and 2% at 1 Gbit/s, on average. Two seeds are few, and differ by as much as the gain.

**Scanning parts as they arrive is not built.** The last column gives it its best case, in which the scan, taken as 40% of a mapper, is free. That gains under 1% at 10 Gbit/s, and nothing at 1.
A kernel would have to hold its memory through a download, and begin before the runner knows all its inputs.

**One test of the ETA failed once with this model:** `the_eta_is_within_a_quarter_where_the_notaries_link_is_scarce` allows five poor runs of 20, and had six, where there had been five. On 20 other seeds there were seven before and eight after, and the mean share of good ETAs was 81% in both.
It passed, unchanged, on the next version of the scheduler. So that test is at its limit with or without idle cores.
