# Mapping and shuffling during the upload

- **Problem.** The fleet idled while the input was uploaded. [Prefetching](prefetch.md) used the notaries' outbound link meanwhile, but not the volunteers' uplinks, which the shuffle waits for.
- **Decision.** An open upload has a hidden job with spare mappers. The client passes on each saved part, the ledger deals it to a mapper, and the reducers collect pieces. The submission
  closes the input, and takes over the mappers' work. Parts are no longer prefetched.
- **Result.** Simulated: after an upload as long as the whole job otherwise takes, 0.36 of that time is left in `pilot`. **At full size it is slower than prefetching was,** because of a tail that is not yet understood.
  The terabyte on 800 workers ends 143 s after its upload, simulated. A real one took 370 s, before the last three changes below. The aim is 160.
- **Status.** Current. The rules are in [`ledger/early`](../crates/core/ledger/src/early.rs), and the widths in [`tidewater/plan/early`](../crates/programs/tidewater/src/plan/early.rs).

## The design

| Choice | Why, and what else was considered |
|---|---|
| The early pipeline has more mappers than the job will need, and the close cuts them off. | A first stage that grows would change every reducer's assignment each second. This way there are two pipelines in all, and the scheduler needs one new rule: a mapper is ready when it has a split. |
| One mapper never gets a split, even at the close. | So no reducer has a manifest before the close, by the rule that has always held. And a reducer that misses the close cannot finish under the early pipeline, whose graph stage is wrong. It would sign a false table for the true inputs, and be convicted. |
| The ledger deals the parts, and at the close those that are left. | The client says only what is saved and what is submitted. It cannot append a part twice or leave one out, and need not remember anything when it resumes. A file that is named twice is mapped once early, and once after the close. |
| If a mapped part is not submitted, the job begins afresh. | That happens when a pipe or a source is resumed with other reads. Refusing would lose a day's upload. Keeping the other mappers would need a new way to void a task, in the code that decides finality. |
| The client passes parts on, and not the notaries. | Their reports were lost with each leader, and only the client knows how long its input is. |
| A notary learns one mapper's split at a time. | It then has no list that it could take for the whole input, and is not sent 36,000 names each second. |
| Reducers are told of the final pipeline, and go on. | Assigning them again would send each of 2,000 a list of 5,000 sources, just when the job waits for them. |
| The splits are in the job, and not in the pipeline. | Each of 400,000 assignments carries the pipeline. |
| Users' pipelines wait for the acknowledgement. | Their code could use volunteers without ever being charged for its outputs, and their splits are part of their result. |
| An early job that fails is forgotten. | The submitted job meets the same fault by itself, and reports it in the usual way. |

## Figures
All are **simulated,** with one seed each: `cargo run --release -p assay-sim --example profile -- ARGUMENTS`. Every result was right.

| Arguments | Seconds in all | After the upload | Times that the input is sent |
|---|---|---|---|
| `pilot 11 --leg calm --after-upload` | 283 | 280 | 1.08 |
| `pilot 11 --leg calm --upload-seconds 283` | 384 | **101** | 1.03 |
| The same with `--pipes`, before the last change | 407 | 124 | 1.04 |
| `tenth 1`, before the last change | 4,384 | 2,306 | **1.31** (1.20 on a slightly earlier scheduler) |
| `terabyte 1 --workers 800 --upload-seconds 245 --pipes`, before the last three changes | 466 | 221 | 1.35 |
| The same with `--reducers 1920 --link-spread 0.5`, before the last change | 404 | 159 | 1.41 |
| The same, now | 388 | **143** | **1.30** |

## What each change gave

| Change | Alone |
|---|---|
| No mapper gets a twin if most ran during the upload. | With twins, `tenth` kept the notaries' outbound link full for 800 s after the close, and without them for under 280 s. |
| No output is copied for slowness while the input is open. | On 800 workers, 1,004 outputs had been made again by the close, and now 25 by 50 s before it. On 150 workers the time after the upload went from 136 s to 132. |
| A reader of many mappers may wait at an eighth of them, and not only at 256. | On 800 workers the uplinks stayed about 41% full, where the upload needs 52%. Now, 25 s before its end, 229 GB of the 258 that were due have been collected, and a reducer has 300 to 500 requests open. Its gain in seconds is not measured alone. |
| Quotas of mappers are only ceilings during an upload. Before, slow lines and newcomers had to catch up, and got the last mappers. | `pilot` went from 119 s to 101, and the terabyte from 159 s to 143. On 150 workers with no liars it gained nothing: 118, 104 and 117 s against 112, 97 and 120. |

## Tried and dropped
- **Smaller splits towards the end,** down to a quarter over the last 40% of the upload. The first table came 150 s sooner in `tenth`, but then all came at once, and broken seals were found late.
  It took 4,942 s against 4,310, and 4,792 s with a notary's reads limited. The input was sent 1.5 times.
- **Placing early mappers by their holders' backlogs, with no quotas:** 139 s against 132, on 150 workers.
- **Exact quotas for early reducers, or waiting until a line is timed before it gets one.** Neither gained on 150 workers: 120, 98 and 127 s, and 121, 107 and 100 s against 109, 95 and 111.
- **Pieces of at least 38 kB from a pipe's first second.** The wire carried 1.31 times the payload and not 1.51, but half the fleet had no mapper, and the shuffle was further behind after 50 s.

## One seal for a table and its shards
The solid k-mers cross the notaries' link twice. One seal would save 0.43 of the 1.80 TB that come in after the input, which is 370 s on 10 Gbit/s and 250 s on 15. That link is full for most of the time after the upload,
so nearly all of it is gain: **about 8% at full size, by arithmetic.** Simulated, `tenth 1 --joint-seal` takes 4,107 s against 4,384, which is **6%**, and sends the input 1.14 times. That is over the 5% at which it was to be dropped.
It is not built. It needs a witness that is cut at the shards' slices, and a proof of a group of tasks in the ledger.

## That the tests can fail
Each of these was put into the ledger alone, and a test in `crates/core/ledger/tests/rules/early.rs` failed: no mapper held in reserve; the close uses the last mapper; a part is appended twice; a repeated part is left out;
a mapper keeps a part that was not submitted; the reducers change at the close; the mappers' limit on output changes; a user's code runs early; an abandoned upload keeps its job; a conviction misses an early job; an early job
counts twice in a quota. The simulator's tests of a failover and an abandonment at every step each found a real fault: a task that the close had removed was looked up, and a worker kept an output of an abandoned upload.

## What is left
- **The full size misses its aim, and is worse than it was with prefetching (1.32 hours).** One run of `tidewater 1`, before the last change, had 98% of its tables proven after 1.36 hours. The last 41 then stood still for
  1,200 s, with the links idle, and the job had not ended after 1.7 hours. The likely cause is below. Mappers no longer have twins, and 8,000 outputs were made again. 15 Gbit/s was not simulated to its end.
- After a long upload the time left is estimated badly: 12 to 19% of the estimates are far too low in `tenth --workers 200 --bases 3e10`.
- A pipe of ten hours begins at once, although most of its first volunteers will leave, and their work is done again.
- [An independent attack](runs/attack-on-open-uploads.md) found two things that are not mended.
- On 0e1fb6fa the full size ends after 1.80 h (simulated, seed 1), and sends the input 1.38 times. Without the work during the upload, and with twins, it took 1.32 h.

### Faults at full size
All four [have been mended since](bugs/many-liars-stop-sealing.md). They were seen in the simulator. Trial mends of the first three took `tidewater 1` from 1.80 to 1.47 hours, but have not been through the whole suite or an independent check.
- A mapper whose only holder left is an auditor behind a strict NAT is forwarded whole, over one home line, and every late reducer waits for it. Twins used to hide this. It fits the run that stood still, which was not repeated.
- If more seals break than hold, notaries stop sealing. If fewer do, they run every broken reducer.
- If none of the 1,024 least busy workers has a share left, mappers run one at a time.
- **With 500 liars among 8,000 workers, no further table was proven for over 2,000 s.** That run was stopped, so we have not seen it end.
