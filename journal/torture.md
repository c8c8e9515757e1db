# Holding the grid to its promises from outside

- **Problem.** The simulator and the unit tests share their authors' assumptions, so they can miss the same faults as the code does.
- **Decision.** Run real processes under random faults and liars, and record all that clients send and receive. A separate checker, written from the promises
  alone, then judges the record.
- **Result.** It found that a retried submission could be refused for ever, and that refilling a notary was slow. It caught all nine planted bugs. Two runs on
  30 machines failed through faults of the test's own script. [The latest runs](#after-the-rules-for-silent-workers-and-many-jobs) found no violation.
- **Status.** Current. The sections are in the order of the runs, and each names its commit, so "final" and "last" mean at that time.

## The problem

The simulator and the unit tests share their authors' picture of the system. We wanted one check that does not: real
processes, judged only by what a client can see. So `crates/testing/torture` was written from the requirements, the help texts
and the OpenAPI document, before its author had read the code under test. [tests/promises.md](../tests/promises.md) is
the list that it works from.

## Choices

- **Record first, judge later.** The checker is a pure function of a file. So it can be tested on doctored records, and
  the same clients work against other machines. No linearizability search is needed: a status only grows, so it is
  enough to compare calls that did not overlap.
- **Calms.** After each 30 s of faults everything is healed, and every job must end. Under unbroken faults the next
  failover would shake a stuck job loose, and hide it. 180 s counts as a stall; the longest real wait was 24 s.
- **Partitions spare clients,** in a network namespace of our own: they can still ask a coordinator that is cut off. So they
  cut UDP, and of TCP only the notaries' tunnels, known by their first byte. Cutting one notary off cuts every tunnel.
  Since 0.3.0 they cut TCP and UDP alike, and know a node by its group id. A dialler's port is arbitrary, and cgroups would outlive a killed run.
  A witness finds the same packets by their ports, and fails the run if one gets through.
- **Stricter than the promise:** a job that fails without having been cancelled is a violation, and so is any exit of an
  honest node.
- **Liars are replaced** when they are thrown out, by one of 16 kinds, or the later jobs would meet none.

## Runs on one machine

Development builds on 8 cores of a machine that was busy with much else. "Large" is 25 Mbases a job, with three clients
and five liars among 12 workers; the others are 4 Mbases, eight clients, and four liars among 16.

| Code | Seed | Coordinators | Faults | Jobs | Lies | Convictions | Violations |
|---|---|---|---|---|---|---|---|
| before the fix | 1 | 5 | 40 | 20 | 28 | 5 | 0 |
| | 2 | 5 | 545 | 210 | 131 | 46 | 0 |
| | 3 | 3 | 536 | 232 | 209 | 60 | 0 |
| | 4, large | 3 | 412 | 46 | 181 | 42 | 3, all from bug 1 |
| after it | 4, large | 3 | 432 | 60 | 187 | 38 | 0 |
| | 2 | 5 | 563 | 298 | 203 | 51 | 1, the false alarm below |
| | 3 | 3 | 545 | 221 | 238 | 52 | 0 |
| | 7 | 5 | 151 | 65 | 108 | 15 | 0 |

With a minority down, the rest took a write again within 4.4 s at worst, and usually in about 1.5 s. Without a majority,
refusals took 7.0 to 7.2 s.

The required thousand faults had passed cleanly before bug 1 showed. It took a change of workload to find it, not more faults.

## A run on 30 machines

Five hosts as `assay init` lays them out, 24 workers and a client, all virtual machines. Two pairs of hosts were 70 ms
apart, and the workers lost, repeated and reordered 1 to 2% of their packets. In 295 s there were 456 jobs and 289 faults:
nine power cuts that dropped unsynced writes (five of them of all hosts at once), five partitions (two one way), emptied
and restored disks, and the whole fleet replaced. No job or result was lost, no root was wrong and no status went back.
One submission hit bug 1.

This run was on the code before both fixes. It had no liars, through a mistake in how we started them, and no client
happened to submit during its loss of the majority.

## What was found

1. **A retry after a lost acknowledgement could be refused for ever.** The client recognises its job by cutting its files
   again, to a size that follows from the first draft. But once the job existed, the coordinator handed back the *final*
   plan, which may have another number of mappers. The same files then gave other parts, and the user was told to
   "choose another key", and so to make a second job. The earlier tests of retries had missed it: the one with real
   processes fixes `--mappers`. The ledger now keeps the draft.
2. **Refilling a notary took round trips one at a time,** several for each job and peer. Across 70 ms, an emptied notary
   was still copying five minutes later, at about 1.4 jobs a second and with restarts in between. All that time a second
   lost disk is outside the promise. No rule caught this, since on loopback it takes two seconds; we saw it in the logs.
   Repair now takes four jobs at once, and lists each one's folders together. We have not measured it over such a link again.

**A false alarm.** A worker died of SIGHUP while paused. That run was in the background, and the shell that had started
it ended at about that moment. A stopped `sleep` died in the same way, so the grid had no part in it. Keep the torture in
the foreground.

## The last check

A release build of `d0da485`, run by somebody who wrote none of it. Seeds 101 and 102 were new, and ran side by side for 330 s.

| Run | Coordinators | Faults | Jobs | Lies | Convictions | Violations |
|---|---|---|---|---|---|---|
| one machine, seed 101 | 5 | 540 | 298 | 333 | 57 | 0 |
| one machine, seed 102 | 3 | 520 | 287 | 306 | 69 | 0 |
| 30 machines, with a broken backup | 5 | 285 | 204 | 144 | 23 | 386 |
| 30 machines, with the backup mended | 5 | 268 | 366 | 537 | 20 | 3 |

On one machine, a write succeeded again within 2.1 s of losing a minority, and the longest wait in a calm was 15 s.
The program then went back to the system's allocator (`dec13db`), and the author of that change ran seeds 9101 and 9102 on one
machine: 1,119 faults, 630 jobs and no violation. That build has not run on separate machines.

**The first run on 30 machines failed, and the test was wrong.** Its script copied a coordinator's folder as a backup, and
synced the folder but not the files. The next power cut left that backup as 1,282,048 zero bytes, which the script later
restored. The coordinator refused it, and said to empty the folder. Nobody did. Then the plan emptied two more, so three of five
were without their disks, which is outside the promise, and the grid waited for good. That made 206 violations of
**finishes**, 177 of **result-kept**, 1 of **heals-itself** and 2 of **stays-up** (one of them by the race below). No root was wrong and no status went back.
The script now syncs the files, and that change was checked independently. The plan, seed, workload and limits are the same. The earlier run on 30 machines had the same flaw,
so its restored disks may have been empty ones.

It taught us two things. The runbook's backup did not sync either, and now does. And a coordinator whose database is
damaged stayed down until an operator emptied it. It [now sets it aside](runs/attack.md) and catches up.

**The second run was not clean either.** Every job ended rightly, through nine power cuts and five partitions, and a
submission without a majority was refused in 7.0 s. But **stays-up** failed on three machines. On each, the step that
replaces the fleet came within a second of a random kill, and both started a worker in the same folder. The second one
exited with "another worker is running there", as it should, and the first worked on. (One machine
did so twice more, and counts once.) That race is the script's too. It was
mended for the next run.

**The last run on 30 machines**, on commit dec13db, had the script's race closed by a lock, a change that was checked
independently. With the same plan and seed it had 264 faults, 428 jobs, 397 lies and 29 convictions, and **no violation**.

**One change to the simulator** was reviewed too. Seed 6499 stalled because the modelled reader, with a slow holder and one
that had failed it, started the slow transfer afresh every two minutes and never complained. The real reader keeps the
transfer, and complains of both after those two minutes, so the fault was the model's. No assertion or limit changed, and
the seed is now a test. This is from reading: no test gives the real reader that pair. The model was kinder in one way. The
real reader asked a second holder only when it had at most eight transfers, so with nine that crawled, each with an untried
second holder, it neither asked nor complained. That is [since mended](runs/attack.md).

## On an earlier commit

Commit 21b2744, a release build, after the last fix up to then. Each check was run once. The first two were run by people who had
written none of the system.

| | Faults | Jobs | Lies | Convictions | Violations |
|---|---|---|---|---|---|
| `lab torture --seconds 340`, seeds 48611 and 90277 | 1,197 | 481 | 618 | 84 | 0 |
| 30 machines, with nine power cuts and five partitions | 267 | 320 | 345 | 24 | 0 |
| `lab liars --jobs 300` | | 307 with a lie | 882 | 387 | 0 |

One function moved to another file after that. On that commit, 0e02205, the torture (1,113 faults, 681 jobs) and the liars (307 jobs)
were clean again. The simulator passed 40,000 seeds, and all five planted bugs were caught again. On the 30 machines, two coordinators lost their power just after an unsynced restore. They found
their snapshots empty, set them aside and caught up; the runbook now says to sync. The store's packs lost nothing, though these
power cuts never tear a block.

## Pipelines, and owners

Until here every job was the operator's, and sealed. Now two more clients, each with a token of its own, run WebAssembly
pipelines, and keep trying to cancel each other's jobs and the operator's. They have their own dice, and the k-mer clients and
the faults are as before.

- **The right files are worked out natively,** in the torture. Only the root is `assay reference`'s. That found the guide
  silent on how `{}` is padded.
- **A wrong result is impossible, and not just unlikely.** The terms ask for two more auditors than there are liars, so every
  proof has an honest signer, even after the one new draw. On other machines, tell `record --liars` how many there are.
- **One pipeline in four traps.** It must fail, for that reason.
- **The record names each liar's kind.** Without that, we could not tell a staller from an honest worker that hung.

Development builds, on a busy machine:

| Code | Seed | Faults | Jobs | Pipelines | Cancels refused | Longest calm | Violations |
|---|---|---|---|---|---|---|---|
| before cb106ec | 1 | 89 | 68 | 13 | 636 | 3 s | 0 |
| | 7101, cut off by our own time limit | | | | | 113 s | not judged |
| | 7101 | 495 | 284 | 52 | 6,249 | 78 s | 0 |
| after it | 7101 | 502 | 298 | 52 | 3,997 | 27 s | 0 |

**One stalling auditor held a pipeline for 40 s, and for 80 s once the task had had any silence,** though its other auditors
had answered at once. In the run that named the liars, each of the three calms over 10 s had a staller. Since cb106ec the last auditor gets less time.
Pipelines have not yet been tortured on separate machines.

## The documents

[`documents.rs`](../crates/nodes/assay/tests/documents.rs) fails when a guard, command, flag or link that the documents name is gone.
Reading every named guard against its promise found one that did not guard it: only the *parsing* of `--hours` was tested.
Ctrl-C, the 10,000 keys of an invitation, the metrics' names and the guide's own kernel had no test at all. All of them held.
Each of the ten new tests failed when we broke what it guards.

## Planted bugs

`crates/testing/torture/planted/run` applies each patch to a scratch copy, and tortures it for 120 s.

| Patch | Violations |
|---|---|
| `early-finalization`: with audits still open | 45 never-early |
| `stale-status`: reads skip the majority | 68 never-backward, 148 never-lost, 1 convictions-permanent |
| `unverified-chunk` | 10 honest-never-convicted, 9 stays-up, 3 finishes, 3 right-result |
| `lost-job`: a new leader deletes one | 19 never-lost, 20 finishes, 6 result-kept, 1 one-job-per-key |
| `unsynced-log` | 5 never-backward, 12 stays-up, 2 finishes, 2 result-kept |
| `anybody-cancels` | 293 owner-only, 287 finishes |
| `unaudited-pipeline`: the producer's word is proof | 25 terms-kept, 2 right-result |
| `understated-risk` | 23 terms-kept |
| `ignored-trap` | 3 right-result |

`unaudited-pipeline` first gave just one wrong result, so **terms-kept** now counts the audits too. And the first
`ignored-trap`, which also ignored running out of fuel, never got past the workers' self-test.

Two other first attempts failed, and we changed the patches, not the checker. Taking "no audit is open" out of the rule for
finalizing showed nothing in 101 jobs, since the scheduler ends overdue audits the moment that a job is complete; the
patch now removes that too. And `unsynced-log` was meant to lose a job, but lost only a few seconds of progress and two
finalizations. It shows only when all coordinators are killed, which a short run may not draw.

We expected the seals to hide an unverified chunk. They did not: three jobs finalized with wrong roots. We did not trace
them, but notaries fetch through the same decoder, and what a notary computes is believed.

## Not covered

Hostile frames (the fuzz tests have those), the S3 store, clock jumps, and jobs of more than 60 tasks or
so. A seed fixes the choice of faults, but not what they interrupt.

## On the final code

Commit b384953, a release build, after the last fix. Each check was run once. The first three were run by somebody who had written
none of the system.

| | Faults | Jobs (pipelines) | Lies | Convictions | Slowest end after a calm | Violations |
|---|---|---|---|---|---|---|
| `lab torture --seconds 340`, seed 9301 | 574 | 344 (65) | 306 | 87 | 16 s | 0 |
| The same, seed 9302 | 571 | 308 (58) | 282 | 62 | 18 s | 0 |
| 30 machines, with nine power cuts | 274 | 320 (28) | 394, of which 14 signed | 9 | 34 s | 0 |
| `lab liars --jobs 300 --seed 33` | | 307 with a lie | 859 | 382 | | 0 |
| `examples/pipeline/liars 100` | | 100 | 355 | 284 | | 0 |

The simulator passed 40,000 seeds of random faults, and as many of steady habits. In the campaign of liars, two of the 64 pairs of kind and stage
never got to lie. On the 30 machines the relay ran as root, and not as its own user. The planted bugs were not run again on this commit.

One test of restarts failed twice under load, because its liar had not yet rejoined when the other worker did every mapper. It now pauses that worker
until the lie is told. An independent replay found the race in 8 of 36 trials before, and in none after.

## After the new scheduler and store

An independent check of a development build of 296997a, on 8 cores of a very busy machine. Each run was made once.

| | Coordinators | Faults | Jobs | Slowest end after a calm | Violations |
|---|---|---|---|---|---|
| `lab torture --seconds 210 --seed 1411` | 5 | 273 | 180 | 18 s | 0 |
| The same, seed 1412 | 3 | 253 | 187 | 59 s | 0 |
| `--seconds 120 --seed 1413 --link 10/2 --bases 20000000 --clients 4` | 5 | 157 | 66 | 67 s | 0 |
| A script, on `lab up --link 10/2 --link-spread 0.5` with two liars | 3 and 5 | 105 | 75 | | 0 |
| A script, for uploads, disks and outages | 3 and 5 | 40 | 182 | | 0 |

The scripts are not in the repository. On the capped links, nine of the jobs had 240 or 450 Mbases and took 53 to 135 s, while the leader
failed 21 times in mid-shuffle, workers were paused, and notaries lost their disks. Every root was the reference's. The other script replaced
every notary's disk in turn during an upload, and hid the only coordinator of five that knew of a job. A notary that was hung, cut off, paused
or dead made a job of under a second take up to 6.3 s. The two slow ends were not traced.

On a917b0b the scripts had found three faults that the torture does not look for, all mended in acb76df and checked again: `job explain` took 166 s to name
an outage that kept mappers from their input; a *running* job whose input was lost waited without a word; and a killed upload from a
pipe sent its small parts again. Also on a917b0b, and not repeated, jobs outlasted 14 minutes without two notaries, and 11 without any trusted node.

## After deletion, quotas, growth and upgrades

An independent check of 3b9aa8f, with one unused method removed. The three runs were made once, side by side on one machine.

| | Jobs | Faults | Lies | Convictions | Slowest end after a calm | Violations |
|---|---|---|---|---|---|---|
| `lab torture --seconds 400 --seed 8301` | 441 | 585 | 423 | 74 | 27 s | 0 |
| `lab torture --changes --seconds 420 --seed 8302` | 387 | 424 | 347 | 27 | 19 s | 0 |
| A second checker, for 600 s | 284 | 558 | 290 | 43 | 15 s | 0 |

The second checker is a script that was written from the documents, and is not in the repository. It took a grid from one host to three, five and
three, rotated both secrets, and upgraded to the pretend next release. Meanwhile it killed or paused trusted nodes 191 times, and emptied or rolled back
their disks 55 times. Its clients used names and retried keys, deleted 145 jobs, and were refused 701 times by a quota. At the end, a retention period deleted 120 results.
Every root was the reference's, no deletion was undone, no notary kept a deleted job's folder, and no quota was passed. All 13 submissions
without a majority were refused, within 7.0 s. It noticed each of 22 edits to its record.

A build from before ba93031 had passed both tortures (637 jobs, 620 faults) and three runs of the script (643 jobs, 1,307 faults). On that build,
giving up an unfinished upload freed the prefetched parts and the notaries' copies within 8 s. The script's first trial raised 82 false alarms. It compared
shards byte for byte, as the guides then suggested, but shards follow the plan. It now compares the root, the summary, the spectrum and the exported k-mers.

**The fault tests that changed were reviewed,** and are as strict as before: the torture's rules for receipts and for a notary's missing copies, the model of
rejoining, the restart of five, the runbook and the simulator's limits. The simulator's profiles now prefetch during the upload, so those limits guard that workload. The prefetching
tests also pass at their first rate, 130 kB/s. One test that has no faults was loosened: the shares of an upload may be one part off.

**Not checked:** separate machines, power cuts, buckets, the relay, wrong clocks, and jobs of more than 12 Mbases. Deletion, retention, quotas and upgrades met no partition or hung
disk. Nothing checked how *late* a result may expire. From reading the code, each new leader starts that timer afresh, so frequent elections can delay it beyond ten minutes.

## Tests that were replaced

When a fault test fails, the system is to be mended. A test that is itself wrong may be replaced, but only by one as strict. An independent check found that true of
the replacements in c4bf26f (the swapped disk), f92696b (the relay) and 8378e6a (the hung notary).

**The test of an endless kernel, in 6d06698, is not as strict as the one that it replaced.** It is stricter in one way: the other job must finish before any fuel has run out,
where the old test could pass by waiting for that. But the old test had two workers, which the endless task fills, and required the other job to finish there within 600 s. It once did not.
The new one has six, and submits the other job at once, when the endless task holds one or two of them. So a scheduler that starved other jobs for ever on a full fleet would now pass.
The system was not changed, and the weakness is listed in the threat model.

We tried both fleets by hand on 2721168, once each, with a k-mer job of 200 kbases beside the endless task. On two workers it finished three times, in 45 to 61 s. On six it took a second or less five
times, and 15 s once. The endless task needed between 90 and 120 s to reach five attempts there.

**So the old test is back,** with its two workers and its limits, beside the new one. An independent check found it as strict as before. The scheduler is still not mended: a rival does not give way to another job's first try.
The test waits for fuel to run out, so it can still fail on a badly overloaded machine.

From 2721168 to 08be23d, tests were only added. Then 23ef60e gave download limits headroom, and changed unit tests to match. The one in `rate.rs` is the same test at the new rate. Those in `downlink.rs` keep their
bounds in bytes, under a limit that is a quarter higher. So they are stricter against passing the limit, and looser about filling it: 70%, where it was 88%. That is the stated price of the headroom.
The test on the wire, which had failed, is unchanged.

**The test of one lie about the summary was replaced too.** It failed once because two colluders signed the same forgery, most likely as a late task and its rival. Both were convicted, and the root was right.
The test had assumed that the task runs once. It now accepts several signers of one forgery. An independent check agreed that the test had been wrong, and asked for one more assertion to keep it as strict, which was added.

## After the rules for silent workers and many jobs

An independent check of release builds, with new seeds. Each run was made once, and **none had a violation.** The check began on 08be23d. One more fix followed, the headroom under download limits, so all but
the planted bugs were run again on 23ef60e. The runs on one machine shared it with each other, and with builds and tests.

| Commit | Run | Seed | Coordinators | Faults | Jobs | Lies | Convictions | Slowest end after a calm |
|---|---|---|---|---|---|---|---|---|
| 23ef60e | `lab torture --seconds 510 --outage 120` | 71851 | 5 | 709 | 548 | 474 | 99 | 21 s |
| | The same | 71852 | 3 | 702 | 521 | 388 | 79 | 18 s |
| | `--seconds 450 --outage 30 --link 10/2` | 71853 | 5 | 626 | 366 | 311 | 82 | 17 s |
| | `--seconds 450 --outage 30 --link 4/4` | 71854 | 3 | 616 | 321 | 277 | 67 | 19 s |
| | `--seconds 510 --outage 60 --changes` | 71855 | from 1 | 475 | 510 | 452 | 74 | 15 s |
| | A second checker, with 600 s of faults | 71856 | 5 | 339 | 313 | 376 | 38 | 59 s |
| | `lab liars --jobs 1000` | 71857 | | | 1,006 with a lie | 2,586 | 1,035 | |
| | 11 machines, for 320 s | 71858 | 5 | 14 | 324 | 619 | 88 | 20 s |
| 08be23d | `lab torture --seconds 840 --outage 210` | 64231 | 5 | 1,140 | 782 | 610 | 157 | 20 s |
| | `--seconds 840 --outage 330` | 64232 | 3 | 1,211 | 652 | 840 | 124 | 17 s |
| | `--seconds 840 --outage 120 --changes` | 64233 | from 1 | 792 | 844 | 552 | 99 | 18 s |
| | The second checker, with 640 s of faults | 64234 | 5 | 363 | 251 | 387 | 44 | 155 s |
| | The same | 64235 | 3 | 344 | 316 | 351 | 29 | 87 s |
| | `lab liars --jobs 1000` | 64239 | | | 1,002 with a lie | 2,573 | 1,010 | |
| | 14 machines, for 610 s | 64237 | 5 | 28 | 801 | 953 | 146 | 46 s |

**All nine planted bugs were caught,** in development builds of 08be23d with seed 64236. The narrowest catch was `early-finalization`, with two violations. In the campaigns of liars, five pairs of kind and stage never got to lie on 23ef60e, and six on 08be23d.

**The second checker** is a new script, written from the documents, and is not in the repository. Nine clients retry, race, cancel, delete, reuse keys and run into a quota, while nodes of every role are killed, paused,
cut off, emptied and rolled back. It noticed each of 33 edits to a record. Its jobs have up to 45 Mbases, on lines of 10 and 2 Mbit/s, so that attempts grow old enough for the [rule for silent workers](replaced/silent-workers.md) to matter. In its three runs
it stopped 119 workers in mid-task, for 5 to 50 s. Every one lost its session, and 53 were still running the same task four seconds after they woke. All 26 new submissions without a majority were refused, within 7.1 s.
It allows a calm 420 s, since its largest jobs take minutes. Its first trial raised the [false alarm about SIGHUP](#what-was-found) again: three paused workers died when the shell that had started the run ended.

**Its slowest end was a job of only 3 Mbases.** One liar withheld its table for about 40 s, and then two of the five graph tasks waited 100 s more, with liars that never answer. Probably the wait for the table had been counted in
that stage's normal time, and so lengthened the second delay. We did not confirm that.

**The separate machines** were five hosts as `assay init` lays them out, a client, and five or eight machines of workers, with four liars at a time. Two pairs of hosts were 60 ms apart, and the workers lost and reordered 1% of their packets.
The torture's clients and the second checker's ran together, and each checker judged its own jobs. A fault there may hit many machines.

| Commit | Power cuts that dropped unsynced writes | Of those, all hosts at once | Partitions | Pauses | Hosts that came back empty, or with an old disk |
|---|---|---|---|---|---|
| 23ef60e | 8 | 4 | 3 | 3 | 1 and 1 |
| 08be23d | 15 | 6 | 5 | 8 | 2 and 2 |

Each run also made two submissions without a majority, which were refused in 7.0 s.

**Not checked:** three hosts on separate machines, torn blocks, buckets, wrong clocks, retention, upgrades, and outages that outlast a fetch capability. No submitter had more than a few jobs running, so the limit of 256 active ones met no faults here.
No job had over 45 Mbases, and no grid more than about 20 workers. Nothing here measured whether a worker keeps to its rates.
