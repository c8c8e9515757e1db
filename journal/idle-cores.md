# Running a large task on the idle cores

- **Problem.** A full-size reducer computed for over 100 s on one core, while its volunteer's other cores and the operator's link were idle. The job waits for that after the upload, at its end, and for each notary's run of a disputed task.
- **Decision.** A mapper or reducer with over 4 MiB of input borrows the cores that no other attempt is using, and gives each back between two units of work.
- **Result.** A full-size mapper is 1.6 times as fast on two cores and 2.5 times on four, and a reducer 1.8 and 2.7 times. The bytes are the same.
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

