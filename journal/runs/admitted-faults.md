# Going through the admitted faults

- **Question.** After [the stalls and the grants](seventh-release.md), which of the faults that we had only admitted can be mended, and what does the mending break?
- **Answer.** [One table](../admitted-faults.md) has each fault's end. Seven independent checks found 30 more bugs, 20 of them in attacks on the fixes. [Some are open](../../tests/known-bugs/README.md#open-bugs).

## The independent checks

| Part | Code | Finds | Left open |
|---|---|---|---|
| The core, with a record of about 1,300 jobs under 115 faults, power cuts among them | 82280f55 | 1, [a loss](../bugs/stat-error-erases-moved-job.md) | |
| Clients and connectors, with SeaweedFS and archives over TLS | 82280f55 | 7, three of them wrong answers | |
| The operator's tools, with SeaweedFS as the store | 82280f55 | 2 | |
| The fixes of input | 6676c728 | 8, three of them wrong answers | 1, and [a cost in memory](../../CHANGELOG.md#070) for small mappings |
| The fixes of the store and the grants, only in part | 6676c728 | 2 | |
| The fixes of the scheduler and the worker | d8326409 | 3 | |
| The fixes of restores | d8326409 | 7, one of them only a claim of the changelog's | 5 |

An older lead proved to be a second loss: [a dataset expired while its job waited for room](../bugs/dataset-expires-at-the-door.md).

Two of the wrong answers come from [input that 0.5.0 has misread](../bugs/old-dataset-gives-old-wrong-root.md). Such jobs now warn, which does not make them right.

Our fixes brought a wrong answer of their own: [a list in a sheet](../bugs/sheet-list-depends-on-spelling.md) named another folder's file, since we had mended pipelines' sheets and not k-mer jobs'.
They also [failed a job that fitted](../bugs/upgraded-upload-deadlocks-job.md), [lifted a suspension](../bugs/second-restore-lifts-suspension.md), and [retried without a pause](../bugs/outgrown-task-retries-without-pause.md). Those are mended. We undid [one that locked volunteers out](../bugs/copied-folder-takes-session.md).
**No independent check has attacked those last mends.**

## Tests that were changed

An eighth check read every change to a test up to c014cdc1, and found none weaker. It made one new script fail by pausing a peer, and saw races in two more. We mended two, and took `finalized-without-shards` out of CI.

- **The seven older scripts.** Six keep their trigger, limits and verdict. The check ran four of those, and read two. [The rolling backup](../bugs/rolling-backup-loses-job.md) has another trigger, and its first form still loses a job. We saw three of the seven show their bugs on 0.3.0.
- **The torture's retry of a refused backup** can hide a false refusal of up to 180 s, but no bad backup.
- **An outside check of rotations** fails as it stands, since it submits only to a host that rightly refuses. With that line changed, its first run was cut off on overloaded cores, after [a wait that we have not traced](../../tests/known-bugs/README.md#suspected-and-without-a-test). Our second run, on d8326409, had 24 faults and no violation.

## Our own runs

| Run | Result |
|---|---|
| The simulator's 17 planted bugs, on a7029174 | All are caught. On 82280f55 [two were missed](../bugs/planted-bugs-uncaught.md). |
| The torture's nine, on 6404aee9 | Eight are caught. `anybody-cancels` is caught too, on d60d920c, once its patch was mended. |
| 185 searches for stalls, and 2,000 seeds for deadlocks, on 393569d2 | None found. Nor in 198 short searches on d60d920c, which has the last change to the scheduler. |
| `lab torture --seed 9603 --disk 70kB`, for 180 s | No violation. |

**Not done:** seed 9601 to its end, libFuzzer on format 6, and any measure of these fixes' cost in speed. Counting TCP's repeats adds system calls to every connection that a node dials. Many new tests were never seen to fail without their fix.

## Leads

[The worst](../../tests/known-bugs/README.md#suspected-and-without-a-test) are with the known bugs. These were read, or seen once. Some of [the earlier leads](seventh-release.md#leads) stand too.

- **Restores.** A fresh machine takes a live host's folder. A notary was still measuring its disk 120 s after a restore, under a very high load.
- **Nodes.** A notary [ended with no line in its log](../bugs/node-ends-in-silence.md) as it was paused, once in about 540 faults, probably by a signal.
- **Input.** All five were shown, and 0.8.0 mends four: [packed input that was refused late](../bugs/packed-input-refused-late.md), [copies with unusual names](../bugs/copy-hidden-by-its-name.md), [what a client of 0.6.0 found](../bugs/client-of-0-6-finds-misread-job.md) and [the examples' readers](../bugs/examples-take-joined-files.md). [Another `--input-size` without checksums](../bugs/declared-size-hides-job.md) is open.
