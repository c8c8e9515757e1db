# An independent check before the ninth release

Somebody who wrote none of this read the last day's changes to the product, and ran them on local grids of real processes, on a busy machine. Each figure is of one run, unless it says otherwise.
It found no loss and no wrong answer. It found five faults that cost time or a refusal, and mended none: each is a trade-off or a message, and the release was hours away.

## What it found

| Fault | Seen | Why it was left |
|---|---|---|
| If a firewall lets nobody in to over four fifths of the notaries, the reachable ones withdraw too. | With 17 of 20 closed, no job was taken until the firewall was mended, and all were back 5 s later. Before, the other three stayed, and a job of a second took 27 s or over 30 s. | It is the price of "Have no large side of the notaries give way to a few that cannot dial it". The few cannot tell that firewall from their own starvation. |
| If three or more notaries, and at least a fifth of all, can dial each other and not the rest, the rest withdraw. A job whose input only those have then waits. | With 3 of 12, in one trial of three. So did 0.8.0, in one of two. Such jobs ended right once the firewall was mended. | It is the same doubt, decided the other way. |
| If two pipelines with scratch files run at once, and workers have room for fewer tasks than cores, notaries run most of the later one's tasks. | 17 and 21 of 24, against none when the jobs ran in turn | An audit waits only for the scratch room of its own job's runs. To wait for other jobs would hold a small one behind a large one. |
| Tar archives that were joined with `tar -A` are often refused as unfinished. | 12 of 21 whole ones. They end in up to two records of zeros. | To allow that would let an unfinished tar lose twice as much in silence. |
| If a URL's contents change, and its size stays or returns to an earlier one, its sample is refused until that size's job is deleted. | Every time | The refusal says what to do. |

From reading only: two groups of notaries that each cannot dial the others could make both sides withdraw, since each group judges by its own size, and the others by the groups' sum. In two runs the groups withdrew first, and at most two of the other 14 left, for seconds.

## What held

| Subject | Trial |
|---|---|
| The tally without AVX-512 | Three notaries shared ten jobs, at k from 11 to 31: one with AVX-512, one with that hidden from it, and one on an emulated processor without AES. A profile showed the code for AVX2 at work. All 55 seals held, and all roots were those of 0.8.0. |
| Completing a folder | 40 rounds of racing fetches, and 644 partial and whole fetches of a study, each after one that was sent a signal, while surplus copies were deleted and a notary lost its disk. Exports, merges and queries refused a graph that lacked its first or last shard. No file of the user's was replaced. |
| A URL that changes | 40 histories, as plain text, gzip and tar. No command succeeded and left a stale count. |
| A tar's zeros | All 80 whose last members were zeros were refused. Whole ones from GNU tar, in four sizes of record, and from Python were read. |
| Studies | With trimming, grouping, recounts and pools. A second owner could read no kept input of the first, and delete nothing. Deleting a recount left the reads that it shared. |
| Scratch files with audits | Ten jobs, with a staller, a liar, a paused worker or six kills. All were right within 35 s. |
| The kinds of input | Keys of 0.8.0 found their jobs, for files, URLs and pipes. Receipts and studies have the bytes that they had before they shared a type. |
| [Places for downloads](../download-places.md) | 20 workers behind 2 to 24 Mbit/s, with half of them paused, with liars and killed notaries, and of 0.8.0. Those took as long as before, but for 28 s against 24 s in one of two runs with kills. With slow lines a job took 26 and 30 s against 24 s, and with all at 1 Mbit/s, 44 and 47 s against 38 s. |
| Room | Six submitters crowded three disks of 80 MB, with backups, filled and grown disks, a liar and kills. All 396 jobs of three runs were right, 169 of them after a wait, and none took over 37 s. Jobs also ended with one to five of five disks full for a time. |
| Notaries that cannot dial | Up to a fifth of 12 or 20 withdrew, singly or in groups, and jobs went on. Before, two groups of three made 17 of 20 withdraw. |

One wrong guess: six of ten jobs failed when a notary ran on QEMU 7.2's best processor. That emulator's own AES for 256 bits is wrong, as a program of one instruction showed. The jobs' reason was "the seal broke under two keys with nobody to blame; check the notaries", and nobody was convicted.

## The record of what clients saw

It was taken twice on the frozen code, for three minutes each, with 18 faults each: kills, pauses, cuts, old, empty and full disks, and a cold start. One grid had a liar and a link of 12 Mbit/s, and the other five hosts and a small store.
Of 475 jobs, 443 were finalized and 32 were cancelled on purpose. The second run broke no promise. In the first, the checker reported four crashes: each was the convicted liar, which exits when it is turned away.

## The scripts of earlier bugs

Of 223, 206 held on the frozen code as they stand. Five of those upgrade from 0.4.0, and were given 0.8.0 instead. Eight at a time, on five cores, they take a quarter of an hour.

| The other 17 | Cause | Then |
|---|---|---|
| `rolling-backup-loses-job`, `abandoned-backup-wins`, `finalized-without-shards`, `retention-early`, `stand-in-copies-deadlock-job`, `false-table-fills-notary-disk`, `sleeping-pc-crashes-leader`, `large-inventory-locks-worker-out` | As in earlier releases, the first follows an old runbook and shows its bug, and the others give no verdict. | Their [adapted copies](../../tests/known-bugs/README.md) held. |
| `known-d21-status-erased`, `list-flood-deposes-leader` | They replay a submission with no parts, and with the old content sum. | Held without that sum |
| `slow-listing-blocks-repair`, `bucket-keeps-broken-uploads` | Grouped parts are too few, or too small, for their set-up. | Held with `--no-grouping` |
| `advised-pipe-hides-failure` | The advice is now `--from-command`. | Held, following that |
| `python-submit-samples-crashes` | The system's Python lacks NumPy. | Held with another |
| `full-disk-strands-capped-worker` | It can miss the moment at which the disk is full, and the job then ends. That happened before the day's changes too. | Held, looking more often |
| `slow-after-overload` | It found the machine too busy. | Held by itself |
| `page-uninstall-keeps-updates` | It needs a build of a next release. | Not run |

## The tests that changed

None lost a limit, a seed or a part of its load.

- [The torture's cut](../bugs/cut-loses-its-mark.md): the unsteady test and its witness are unchanged. The new test failed 4 times of 5 without the mend, and never in 5 with it.
- The test of halving a pass on full notaries keeps its scene and its minute, and now demands a conviction with no pass. A second test keeps the minute until a halving.
- The test of a sample of which nothing is left now demands a refusal, and then the exact root.
- The torture's new client of studies stops deleting at 900 jobs, since the manual promises only the last 1,000 statuses.

## Not tried

Over 20 workers or 20 notaries, a real processor without AVX-512, other operating systems, and studies with restores or expiry, which [an earlier check](check-of-studies.md) tried. The rules against blaming a healthy sender,
the eviction of an upload's early work, and the reducers of a declared input were only read.

## After the last mends

Another independent check read the two mends of [an upload's estimates](../bugs/small-splits-hide-the-shuffle.md), and the two for slow notaries and stalled fetches. It found no loss and no wrong answer, and one cost. The machine was busy.

**The cost:** the first mend can narrow a pass for nothing as a pipe closes. 300 million bases were piped in 30 s to 8 workers. These are the mappers that ran again, in one run each, or two:

| Declared size; each disk | Before | Released | With ratios, which are not in |
|---|---|---|---|
| None; 16 MB | 1,036, 1,035 | 1,617, 1,609 | 1,000, 1,003 |
| None; 24 MB | 971 | 970 | 470 |
| A sixth; 24 MB, with a killed leader | 518 | 904 | 356 |
| Right; 24 MB, with three killed leaders | 332 | 332 | 171 |

All 30 such jobs had the right root, also with liars and with a size 30 times too large. In 12 simulated pairs of 100 billion bases, the mends sent at most 1% more input, took at most 5% longer, and cut full disks from 2,203 to 36.

| Check | Result |
|---|---|
| [The record of the promises](promises-of-the-ninth-release.md), on the release's code | Three grids shared its 26 kinds of fault, for over seven minutes each: 39 faults, 809 jobs, 61 studies and 107 convictions. All 16 promises held, and the 22 jobs that failed had been cancelled. |
| Its two faults of time | A notary that withdrew as slow was back within 40 s, all five times. The slowest of 1,359 fetches took 15 s. |
| `lab torture --seed 9601 --scenarios --seconds 210` | 817 jobs, 371 faults and no violation |
| `lab torture --seed 9902 --changes --seconds 540` | **No verdict:** it was stopped for lack of time, after 513 s of faults. Its record so far has 1,844 jobs and 523 faults, and its longest repair took 53 s, where one had taken over 180 s. The checker faults only the missing end, and one submission that was then 15 s old. |
| The same command again, run to its end by us | No violation. Its longest repair took 40 s. |
| Fuzzing, before the mends of the notaries | 29 targets for 100 s each, with no finding |
| The test of recorded grids | As strict, by reading. It compares the same fields, now with workers online as when they were recorded. |
| The torture's reserved ports and longer marks | As strict. The witness and its verdict are unchanged, and its test still notices a cut that leaks. |

A rehearsal reported that a paused notary had exited. The shell that began the check had sent it SIGHUP, as it did to a paused `sleep`.

Not tried: a notary that is slow only to send, more than five notaries, and the leader's CPU time for charging reducers anew on a large fleet.
