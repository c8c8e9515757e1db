# The worst that was left, and the last checks

- **Question.** After [the admitted faults](admitted-faults.md), what is still broken, and what have all the fixes since 0.5.0 cost?
- **Answer.** Eleven independent checks found 35 bugs, of which our own fixes had brought 13. Two were losses, and are mended. The last four checks still found seven, so expect more. [Some are open](../../tests/known-bugs/README.md#open-bugs). `homes` is as fast as in 0.5.0.

## The independent checks

| Part | Code | Finds | Left open |
|---|---|---|---|
| The core, with a record of 1,347 jobs under 372 faults and operations | 0.7.0 | 4: [three hangs on well-filled stores](../bugs/notary-run-has-no-room.md), one with no fault at all | One case after a lie |
| Clients and connectors | 0.7.0 | 6, four of them wrong answers | Two, and each in part |
| The operator's tools | 0.7.0 | 3, one [a loss](../bugs/earlier-file-wins-beside-replacement.md). Mending it showed [another](../bugs/restore-starts-without-added-host.md) | |
| The fixes of restores | de7ceb19 | 6, four of them ours | [One](../bugs/unpublished-before-activate-returns.md), for what an earlier release did |
| The fixes of input | b86dbe50 | 4, three of them ours | |
| The fixes of room and read errors | b86dbe50 | 3, all ours | |
| The fixes of nodes and the scheduler | b86dbe50 | 2, one of them ours | [One](../bugs/waiting-twin-ends-tasks.md) |
| The second fixes of input | 5483cb49 | 3, two of them ours | One in part, and one is now a stated rule |
| Runs without room, and the second fixes of the store | c53ae203 | 2 | [One](../bugs/grown-disk-needs-restart.md) |
| Upgrades, and the second fixes of restores | c53ae203 | 1, [a loss](../bugs/full-hosts-restored-in-one-backup.md) | |
| A record of 1,078 jobs under about 220 faults and eight whole restores | c53ae203 | 1 | [That one](../bugs/two-uploads-wait-for-each-other.md) |

The full tests caught two more of our own: [an operator's certificate was refused](../bugs/own-certificate-refused.md), and so was [a job that fits](../bugs/second-round-grant-refuses-job.md).

**No independent check has attacked the last three mends:** bd2b4e09 (input), dee773d4 (backups) and f43306b5 (a lie about a large output). Each finder's script holds with them.

Most of what we broke lay where an old format meets a new one, or where a limit became stricter. Each of the four areas' first fixes broke something. So did the second fixes of input.

## Tests that were changed

A twelfth check read the changes to tests up to c53ae203, and ran most of the new ones many times under load. Four had become weaker, and are strict again. But `claim-is-not-there` now runs only by hand, and accepts a job that fails and keeps its input.
It mended [two tests whose reads could be overtaken](../bugs/hedged-read-misses-rot.md). The torture's own check of its cuts [had a race](../bugs/cut-witness-races.md) too. Several new tests were never seen to fail without their fix, and those that need an earlier release run only by hand.

## The last checks

These ran side by side on 32 cores, with a load of up to 680. Each verdict is the first. The code is c53ae203 unless a row says otherwise, and so lacks the last three mends.

| Check | Result |
|---|---|
| The independent record above | Nothing lost, wrong or moved backward. Five alarms were traced to the checker or its harness. It does not check most promises about input, pipelines, buckets or secrets, and its inputs had at most 16 Mbases. No packet was lost or delayed. |
| Grids of 9f5d25ad, 17413444, 83f7fabc and 61b4bf42, upgraded in mid-job by an independent check | Old results are the same bytes, and verify. Running and new jobs equal the reference. Pipelines, open uploads and buckets were not part of it. |
| The 75 scripts of the bugs in 0.5.0, also on f43306b5 | 72 hold. One fails until activation, and two need our adapted copies. |
| Their controls | 72 hold. The same two have no set-up, and neither has `open-backup-grants-held-room`: its control now waits too, for [the room that a backup holds](../bugs/claim-is-not-there.md). |
| The 135 older scripts | 127 hold. Seven need our adapted copies, as before, and the three of those that are run by hand hold on f43306b5. `small-log-deadlocks-jobs` lost a race that our copy avoids, and its second job failed for room. |
| Their controls | 128 hold. Six of the same seven have no set-up, and neither has `compile-bomb`'s. |
| `lab torture`: seeds 9802 (`--changes`), 9803 (`--disk 70kB`), 9804, 9805 (`--full-stores`) and 9806 | 1,940 faults and 1,832 jobs, and no promise broken. |
| The same, seeds 9807 to 9811, on f43306b5 | 1,415 faults and 1,767 jobs, and no promise broken. |
| `lab liars --jobs 1000 --seed 9801` | 1,005 jobs with 2,586 lies, and no promise broken. |
| 334 searches for stalls, 2,000 seeds for deadlocks, and the simulator's 17 planted bugs, on 5483cb49 | None found, and all are caught. |
| libFuzzer, two minutes for each of 26 targets, on 25d55475 | Nothing found. That commit has none of format 7's commands. |
| `./run` in a fresh clone; a gzip k-mer job on a grid of the wheel's program, and on one from `cargo install --git` | All give the reference's root. |

**Not done:** the torture's nine planted bugs, which [were last caught](admitted-faults.md#our-own-runs) on 0.7.0.

**`lab torture --seed 9601 --scenarios --seconds 1500` fails.** Its first run broke down on that race in its harness. The second, on about da4ea3c7, had 2,446 faults and 5,205 jobs, with nothing lost or wrong, and five violations of time.
Three refusals took 13 to 15 s, and two repairs were not done after 180 s. Four of those fell in a load of about 100 to 600. **The last repair, in the run's closing outages, did not:** the machine was nearly idle. We have traced none of them.

The full tests on f9a4b529 failed only [`small-disk-backup.sh`](../bugs/full-hosts-restored-in-one-backup.md). A thirteenth check read its new form. After that we ran only its suite, and the tests of documents and sources.

## What the fixes cost

Commits 83f7fabc and 5483cb49, in turn on a quiet machine of 32 cores. Every root was right.

| `assay lab bench … --seed 7101` | 0.5.0 | With the fixes |
|---|---|---|
| `homes --legs hostile --t 110`, s | 116.7, 115.0, 113.0 | 116.6, 114.3, 117.4 |
| Over the roofline | 1.44, 1.42, 1.39 | 1.44, 1.41, 1.45 |
| Share of the work that was made again | 5.5 to 6.0% | 5.6 to 6.3% |
| `swarm --legs storm --t 90`, with 25,000 workers, one run each, s | 80.4 | **91.9** |

One run cannot tell the swarm's 14% from noise, and the second waited five times as long for its host's cores. If it is real, look first at the overflow checks, and at each notary's question for the barred workers every 2 s.

## Leads

[The worst](../../tests/known-bugs/README.md#suspected-and-without-a-test) are with the known bugs. These were read, or seen once. Some of [the earlier leads](admitted-faults.md#leads) stand too.

- **Restores.** `restore` skips a job's folder that is a mount point. Files of 0.3.0 that are unpacked by hand pass for an intact disk. The message of a restore that waits for a dead host advises against the `cluster recover` that would end the wait.
- **Room.** A joint seal whose length was waived may fill the disk, and never go back to a notary's run. Three submissions to a full grid were told that it was unavailable while its leader changed.
- **Nodes.** A coordinator panicked once while it was stopping. `replace-host` on three hosts counts as a cold start, which pauses expiry. `job explain` can say that a task waits for a worker when it waits for a notary.
- **Input.** A sample gets a second job if a list of 0.6.0 is rewritten as rows, or a sheet of 0.5.0 is repeated in another order or with other widths. `z.gz` beside a pipe that unpacks it counts twice. A bucket's key with `?` fails a pipeline's sheet.
