# The ninth release's promises, checked against a record

An independent check recorded what clients sent and got back while nodes failed, and held the record against the documents' promises. It used a release build of the frozen code of 0.9.0.
**In 1,344 jobs and 66 faults, no answer was wrong, early or lost.** It found two faults that cost time, and one sentence that promised too much.

## Method
Each run had 3 coordinators, 5 notaries and 32 workers as processes on one very busy machine. A tenth of the workers left each minute. Seven were hostile from the start, and in runs 2 and 3 a new liar joined every 12 s.

| Run | Notaries' link | Minutes of faults | Faults | Jobs | Studies | Signed lies | Convicted |
|---|---|---|---|---|---|---|---|
| 1 | 60 Mbit/s | 16 | 29 | 630 | 50 | 10 | 6 |
| 2 | 30 Mbit/s | 15 | 28 | 600 | 48 | 68 | 62 |
| 3 | 30 Mbit/s | 7 | 9 | 114 | 0 | 100 | 34 |

Run 2 was added because a mistake kept run 1's later liars from starting. Run 3 was added because neither had a bucket large enough for a [packed witness](../packed-witness.md). Its reads share one minimizer.

- **Load.** In runs 1 and 2, ten clients ran k-mer jobs of 0.1 to 120 million bases, jobs on datasets, and three pipelines, of which one has no seal. They extended each study twice, and fetched, searched and pooled it. They also repeated keys, died part-way, cancelled and deleted.
  Every coordinator was asked for every status about every 1.5 s, with no failover. Grouping more than halved the input in runs 1 and 2.
- **Faults.** Kills of the leader, of two notaries, of 14 workers and of all servers. Pauses. Cuts, also of only the connections that a node dials, or only those that it accepts. A notary that runs a twentieth of the time, and one with 100 kB/s.
  Full, old and empty disks, of a coordinator and of a notary. A majority that is killed, paused or cut off. And a stale majority: one coordinator is behind, one is rolled back, and the leader is paused.
- **References.** Roots and files were compared with `assay reference` of 0.8.0, or of 0.9.0 for pipelines. Spectra, searches, matrices and the smaller jobs' k-mers were compared with Jellyfish.

## Verdicts

| Promise | Verdict |
|---|---|
| An acknowledged job is never lost, and ends. | Held. The only 19 that failed had been cancelled. |
| Without a majority, submissions are refused. | Held in 9 outages, each time after 7 s. Nor was any status answered then, even by the stale majority. |
| A result equals an honest machine's, and its root never changes. | Held. |
| No status moves backward. | Held, against every earlier answer of any coordinator. |
| Nothing is finalized, fetched, searched or signed early. | Held. |
| A result can be fetched until it is deleted, and verifies against the grid's key. | Held. Each was fetched again at the end. |
| No honest worker is convicted. | Held. |
| A key makes one job, and is refused with other options. | Held, also for two clients at once and after a client's death. |
| A study's version has exactly its sheets' samples and columns, and never changes. A repeated sheet makes no job. | Held. |
| A search and a matrix give the true counts. | Held. |
| A dataset stays until it is deleted, and counts like its files. | Held. |
| A confirmed deletion or cancellation is not undone. | Held, also with old disks. |
| A withdrawn notary rejoins by itself. | **Late.** Run 3 missed the check's own limit of 90 s, and so left out its empty disk. |
| "`fetch` waits out an outage." | **Too wide.** One that begins without a majority exits with 1 after 7 s. The guide now says so. |

## What cost time
[The first](../bugs/slow-notary-stays-out.md) and [the second](../bugs/read-ahead-blocks-link.md) have since been mended. This is what was known at the time.

- **A healthy notary stayed withdrawn as too slow for nearly eight minutes,** after a one-way cut of 22 s had ended. The grid lacked "all its copies" throughout. Two notaries with no fault withdrew for about 95 s each.
  The same cut cost 17 s in runs 1 and 2. A suspected cause: it may return only once it lacks no object, and under a stream of small jobs it kept restoring a few.
- **After a notary had been slow, some fetches took 30 s or more, in place of one.** In run 3 that was 38 of the last 120, with no fault left, and it went on for a minute after every notary had rejoined. That is how long a client bears
  a notary that answers probes and sends nothing. The cause is unknown. Of two short runs that tried to repeat it, one did. In both, the slow notary was still out 80 s after the last fault.

## The checker can fail
It caught 42 of 42 violations that were planted in run 1's record. At first it missed one, since it compared no list of k-mers for jobs of over 2 million bases, and that was added.
On a real grid with `--assurance none`, it reported wrong roots, counts and studies.

## Other records
- Two earlier checkers ran unchanged. One found nothing in 402 jobs and 29 faults on five hosts, with quotas and uploads from several sources. The other found nothing in 18 of its 91 scenarios, and failed its two controls, as it must.
- A try of 20 TB, on a slightly earlier build, was recorded for 22 minutes and stopped unfinished. So its main job's result is not checked. The 68 small jobs beside it were all right, in a median of 13 s and at most 170 s.

## What these records cannot show
- That no task reads a byte that differs from its commitment, or that grouping loses no read. Both show only through the roots.
- That audits are unpredictable, or the size of an unsealed stage's risk.
- That any download waited for [a place](../download-places.md). The limit was in force, but no metric counts those that wait.
- Speed: the recorder itself stood still for up to 18 s on this machine.
- Loss of unsynced writes, since the disks were in memory. Nor outages of over ten minutes, or real networks.
- Backups, upgrades, changes of hosts and secrets, expiry, imports, buckets, published pages, trimming and damaged input. The three runs had none of those.
