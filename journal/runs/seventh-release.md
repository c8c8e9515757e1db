# Mending the stalls and the false grants

- **Question.** [0.6.0](sixth-release.md) could stand still with nobody hostile, and grant room that was not there. What is mended, what did the mending break, and what does it cost?
- **Answer.** Those bugs' scripts hold, but for three of the grants'. The fixes cost no time that we could measure. They brought new losses, which independent checks found before they were released. [Some bugs are open](../../tests/known-bugs/README.md#open-bugs).

## The independent checks

| Part | Code | Finds | Left open |
|---|---|---|---|
| The core, with a record of 2,647 jobs under 550 faults and procedures, and 12,900 jobs watched for leaks | 0.6.0 | 3 | |
| Clients and connectors | 0.6.0 | 6 | |
| The operator's tools | 0.6.0 | 7, and one of the first row's | |
| The grants, the queue and format 6 | 20340350 | 6 | 1, until activation |
| The scheduler and the rule of progress | Up to 95831f87 | 2 | |
| The shedding of copies | 95831f87 | 3 | |
| Restores, clients, and the agreement of the ledgers | 02f09f13 | 5 | 4 |
| Packs that are compacted in place, and stand-ins as witnesses | f6d11be1 | 1 | |
| The last mends to the store, the grants and the scheduler | 22c871d4 | 2 | 2 |

Three of our fixes lost data: [the ledgers diverged](../bugs/restart-in-backup-splits-ledger.md), [a copy was its own witness](../bugs/shared-folder-sheds-only-copy.md), and [a published result expired](../bugs/restore-publishes-again.md). We undid the last of those fixes.
A later check found that our mend of the second still lost parts, where several folders were shared. We mended that again, and the last check found no loss.

A tenth check read every change to a test. Four older fault tests had been changed to fit the new rules. Three got their old cases back, and the fourth other assertions, which it accepted.
Two new tests of firewalled PCs had their limits raised.

## What it costs

Commits 58675f77 and 5fab6e18, in turn on a quiet machine of 32 cores: `assay lab bench homes --legs hostile --t 110 --seed 7101`. The second has the rule of progress, the shedding and the overflow checks, but not the later mends. Every root was right.

| | 0.6.0 | With the fixes |
|---|---|---|
| Seconds, with liars and churn | 107, 114, 111 | 111, 111, 112 |
| Over the roofline | 1.32, 1.41, 1.38 | 1.37, 1.37, 1.38 |
| Share of the work that was made again | 5.0 to 5.3% | 5.5 to 5.6% |
| The whole machine's CPU, s | 1,966 (with making the reads), 1,771, 1,750 | 1,844, 1,864, 1,852 |

So it takes about 5% more CPU. We did not find out which fix that is.

## Our own runs

Most ran side by side on 32 cores, at a load of 50 to 160.

| Run | Result |
|---|---|
| The 75 scripts of the bugs of 0.5.0, once, on f6d11be1 | 71 held. [One still hangs at times](../bugs/upgraded-upload-deadlocks-job.md), and [one holds only after activation](../bugs/upgraded-job-fails-for-filled-disk.md). Two give no verdict, and hold with [more cores](../bugs/sleeping-pc-crashes-leader.md) or [fewer reads](../bugs/stand-in-copies-deadlock-job.md). |
| The 135 scripts of earlier bugs, on f6d11be1 | 128 held. Seven need an adapted copy or another build, as before. |
| `lab torture --seed 9601 --scenarios --seconds 1500`, on 0.6.0 with overflow checks | In its first 1,230 s of faults, the shared disks were filled six times, and no log has a panic or a coordinator that stopped. **It has no verdict:** after 1,440 s it gave up on a backup that took too long. It had three busy cores, and we did not trace the cause. |
| [A small twin of the 20 TB job](../../tests/known-bugs/small-twin-of-20-tb), with three seeds on c682ce76 | It stood still for the 90 s that it allows in each, with 9 to 13 of 312 mappers left. |
| libFuzzer, and extreme numbers in requests | [One bug](../overflow-checks.md#what-we-looked-at). Both ran before format 6 had its rules. |

That torture's unfinished record has 2,537 faults and 6,395 jobs, with nothing lost or wrong. But its checker flags more than the early end explains, and we traced none of it:
three of seven deletions were not erased within 180 s of a notary's return, two refusals took 20 and 50 s, and one worker died of SIGHUP.

The twin's first form never stalled, even on that commit. It took an input that is larger than declared, and 24 workers: with 8 or 16, the pauses ended by themselves after 30 to 90 s. The test has no churn.

**Not done:** the planted bugs, which the rule of progress may now hide from their tests; five runs of each mended script of the grants, which got one to three; the searches for stalls on the very last scheduler. Many new tests were never seen to fail without their fix.

## Leads

[The worst](../../tests/known-bugs/README.md#suspected-and-without-a-test) are with the known bugs. These were read, or seen once. Some of [the earlier leads](sixth-release.md#leads) stand too.

- **Room.** A reopened upload that is closed with other reads [shares one grant between two results](../bugs/reopened-upload-shares-a-grant.md). Just after a restore, the free room was twice 12 to 15 MB too high. A reboot's surplus stays while a backup is open. An interrupted restore's draft that root owns takes room until it is deleted by hand.
- **The store.** A notary does not start if a store in its `incoming` does not fit. A silent notary is taken not to share a folder, and two that share one count as two copies ([since mended](../bugs/shared-folder-counts-twice.md)).
- **Stalls.** Passing through a notary [once stopped near 110 MB](../bugs/one-large-piece-stops-its-reader.md) for honest pieces of 120 to 200 MB. An attempt that a new leader [adopts from an earlier pass](../bugs/adopted-mapper-of-an-earlier-pass.md) may be believed to hold the present one's pieces. The workers' restarts at 20 TB are still unexplained: their hashers took only 15 MB.
- **Restores.** A stale list of revocations may undo a pardon. A grid that last ran 0.5.0 has no such list. A replaced root token that had issued no other keeps its passes for 15 minutes.
- **Input.** `a.fa` and `a.fa.gz` in one command are both counted. `job add` of another file to a finished source says "saved" if neither has a k-mer.
- **Workers.** PCs with copies of one folder take each other's session, and nothing says why. A ported program's `mmap` is not aligned to a page.
