# An independent check of audits, scratch files, the seals and the store

Somebody who wrote none of this read it, and ran it on local grids of real processes, on a busy machine. Each figure is of one run. It found no loss and no wrong answer, and three faults that cost time.

## What it found

| Fault | Before | Mended | The mend |
|---|---|---|---|
| An audit's clock stood while [earlier ones had the core](../long-tasks.md), so a staller's audits ran late one after another. Eight workers, one staller, 200 short tasks | 222 s, against 10 s with no staller | 10 s | The clocks run together once a worker has let two in a row run out |
| An audit was given to a worker whose [scratch room](../../docs/pipelines.md#scratch-files) was in use, and gave up. Six workers with four cores, and room for two tasks | Notaries ran 23 of 24 tasks | None | It waits for that room |
| If all notaries were too full for a mapper, it went from one to the next. The leader knows only their disks' sizes, and the list that was to limit the tries keeps one notary. Simulated | 472 s until the pass was halved | Under a minute | The task's retries are counted |

Each has a test that fails without its mend. Reading found the first and the last. The check's wrong guess was that the last would stop a job for good: the rule of progress ends it.

**Left:** a hostile auditor that answers each audit just in time still gets a whole wait for each. That follows from the rules, and was not run.

## What held

| Part | How it was tried |
|---|---|
| [Narrowed draws](../narrowed-draws.md) | The bound was worked through again, also for retries and for a greater hostile share. Four jobs ran on 14 workers, of which two could not be connected to, and got further auditors. Two of the jobs lost their leader and a worker, on a grid with two colluders. All roots were right, only the liars were convicted, and release 0.8.0 verified the results. |
| Scratch files | Nine million random calls of WASI, many with absurd arguments, gave one root in two builds, and no panic. A smaller such job was right on a grid with a liar and six kills. Running tasks kept within their limit, and a cancelled job left no byte. Jobs ended right where no worker had the room, and where half were of 0.8.0. |
| Joint seals | 16 jobs on skewed input gave the roots of 0.8.0, and had no task recomputed: counts in the millions, reads that share one minimizer or one neighbourhood, and low complexity, at k from 11 to 31. |
| The tally with AVX2 | Read, and its machine code has no register of AVX-512. No notary was run on such a processor. |
| Uploads and the store | One of five notaries was paused for 96% of each upload's first ten seconds. A second, or the client, was killed meanwhile. Then three notaries lost their disks in turn. All results verified, and all kept inputs gave their roots again. So they did on a grid that was half of 0.8.0. |

With the mends, the record of what clients saw was taken again: 28 jobs on 16 workers, with liars, churn, a killed leader, and a killed and a paused notary. All nine promises held.

A job whose scratch files fit on no worker, and in no notary's *free* room, waits and says why. Another job passed it.

## Not tried

Other operating systems, a disk that alters scratch files, backups, a line that is really slow, and grids of over 14 workers.
