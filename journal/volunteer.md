# The daemon on a volunteer's PC

- **Problem.** A worker must keep to its owner's limits on cores, disk, memory and bandwidth, without root and on any system. A faulty build must not get its
  owner convicted.
- **Decision.** A thread watches the resident memory, and restarts the worker at its ceiling. Rate limits count every byte on the wire. A self-test at each
  start compares roots with known ones.
- **Result.** Under a ceiling of 564 MB the process peaked at 565.4. The limiter counts 98% of downloaded bytes and 101 to 102% of uploaded ones. Download
  limits under 1 Mbit/s could not be kept, and are refused.
- **Status.** Current in the main. [worker-settings.md](worker-settings.md) changes how pauses and limits work, [worker-page.md](worker-page.md) adds a local
  page, and [fetching.md](fetching.md) replaces the rules for crowded uplinks.

**Commands reach it through its folder.** A local port would be open to every user of the PC, and sockets and named pipes
differ between systems. `pause`, `leave` and `status` leave an empty file, and the daemon looks four times a second. A
pause therefore outlasts a restart. Credit is asked for only when somebody wants the status, so an idle fleet asks nothing.

**A pause stops computing, and not serving.** Otherwise everything that the worker holds would be made again elsewhere.
Attempts under way were at first given up, so that they moved at once. [Now they are finished first](worker-settings.md), and there is [a local page](worker-page.md) as well.

**The self-test** first compared only a test vector's spectrum and summary. But a conviction is about any task's bytes, so a build
that packed its pieces differently would have passed, and then been convicted. Now it runs that vector and a WebAssembly sample, and
compares one hash of every task's root with a pinned one. The sample runs with just enough fuel and then with one unit less. The
same pins fail a test when a format changes under an old version number. Being a few kilobytes, it will not catch memory that fails
now and then, nor the code that only spilling or large inputs reach.

**Cores and disk.** Cores are a semaphore. Disk is counted as bytes are written. A kernel's scratch files at first escaped
the limit, since it was given a folder; now it is given files that lease each write from the same budget.

## Memory

It was at first only a budget, which kernels met by spilling. To enforce it without root, on any system, we weighed these,
and built only the last:

| Way | Why not |
|---|---|
| `setrlimit`, cgroups, job objects | One for each system. The first counts address space, of which WebAssembly reserves gigabytes. |
| An allocator that refuses | It may not unwind, so it too ends the process. It taxes every allocation of every role, and sees no stack, mapping or waste. |
| A process for each kernel | Every piece would cross a process boundary, and the runner's own buffers would still be free. |
| A thread that watches the resident size, and restarts the program | |

The watcher sleeps for as long as the room left would last at 4 GB/s a core, so it is nearly free until memory is short. We
expected to need a list of tasks to decline after the restart. But the scheduler already counts a forgotten attempt as a
failure, and gives a task to a notary after five.

A task that asked for 2 GB under a ceiling of 564 MB restarted its only worker five times, and then the job finalized. The
process peaked at 565.4 MB. Real kernels stay far below: four cores of 64MB each, on 1 Gbase in four tasks, peaked at 258 MB of 756.

## Rates

The limiters saw only what asked them, plus a guess of 7 kB for each connection. Now each turn also pays the difference
between iroh's own byte counters and what has been paid. The session and QUIC never wait, so nothing can starve them.

- A download has arrived before it is read. Charging for the read and for the difference would charge twice, so it pays
  only the difference. Under a limit, the stream window shrinks to 200 ms, or 2 MiB would arrive at any speed.
- Debt is paid at most two quanta a turn, and not at all while that would stretch a crowd's round past 8 s. So a mapper
  at 2 Mbit/s with 2,000 readers does pass its limit for a while, and pays afterwards.

Four workers, each limited to 1,000 kbit/s one way, in a job of 1,600 tiny pieces, against their interfaces' counters. One run each:

| | Fastest 5 s, before | After | Bytes counted, before | After |
|---|---|---|---|---|
| Upload | 1,213 | 1,018 | 90% | 101% |
| Upload, by relay | 1,258 | 1,034 | 84% | 99% |
| Download | 1,294 | 1,107 | 78% | 96% |
| Download, by relay | 1,404 | 1,119 | 72% | 96% |

Over 10 s, which the test uses, a later run's downloads were 1,067 and 1,078. What still escapes is 5 to 15 kbit/s. A capture
points to the relay's TCP, whose segments and acknowledgements we can only estimate.

That estimate was wrong: we charged an acknowledgement for every second segment, and at these rates nearly each gets one. By relay only
92% of a download was counted, and the test's bound of 92% had been swapped for one by time. Charging for each gives 98%, direct
and by relay, and 101-102% of uploads; the test now has both bounds. Its job does not always fill the download limit (670 and 936 in that run).
A limit of 400 kbit/s is filled, and passed: the fastest 10 s were 507 and 506 before, and 426 and 468 after. The likely cause is that
each stream's window is at least 32 KiB, and that a request does not wait for the downloads before it to be paid for. A worker now refuses
a download limit under 1 Mbit/s. We did not try fewer transfers at once, which would slow every fetch from slow holders. By the same
arithmetic, 64 large downloads from fast holders can run 13 s ahead at any limit, and further at 1 Mbit/s; we have not measured that.

**The test of download limits failed twice on a starved machine.** The fastest 10 s were 1,211 and 1,167 kbit/s, against a bound of 1,100. With cores to spare they were between 872 and 1,026.
We could not make it fail that way again, in 86 runs under busy loops and pauses, but came within 2% of the bound. The three fastest windows that we looked into each ended with 140 to 180 kB in a third of a second.
We took that for the cause that we had guessed, which is real but **not the only one:** requests are paced when they are sent, so holders that stall and then go on answer several at once, on top of a link that was already full.

Now [each open request keeps room for one window](../crates/nodes/runner/src/links/downlink.rs) in what the limit has left of the last ten seconds. While there is no room, requests go at a third of their pace.
A cap on unanswered requests would have let a few silent holders stop a reader. In virtual time, with the new rule switched off, a stall of one second takes ten seconds to 110% of the limit.
With it, stalls of up to five seconds stay within 105%, and a link that is full of small replies keeps at least 88% of the rate that the limiter aims at.

The test's script and bounds are unchanged. Debug builds from before and after the mend ran it side by side, with two or three copies of each on four to six cores:

| | Runs of each | Over 1,100, before and after | Over 1,050 | Fastest 10 s |
|---|---|---|---|---|
| Six busy loops for each core, for 1 to 3 s at a time | 23 | 0, 0 | 2, 0 | 1,088, 1,039 |
| Three of the four workers stopped for 2.8 s in every 7.8 | 18 | 0, 0 | 3, 1 | 1,085, 1,057 |

**That was not enough.** After the mend the test failed once, on a busy machine, and we did not keep the message. Twenty more runs, four or eight at a time on six cores, all passed, but one reached 1,099.
Bursts of 110 to 300 kB in a quarter of a second remain. In four traced runs, the worker finished between none and 16 pieces around each, mostly of about 3 kB, so most of those bytes do not seem to be pieces.
Our next guess, which we have not tested, is the session: it never waits for the limit, and a dozen reducers' assignments can come together, each listing 40 sources. Dials are the other candidate.
If it is the session, the cure is to pace it, or to keep room for it. A backlog of more than ten seconds of the link can also still arrive at once.

It then failed a second time, at 1,110. **So the limiter now aims below the limit,** by 25 kB a second and at most a fifth. We had been holding the link at exactly its limit, and looking for each source of bursts in turn.
But a receiver can never pace what it has not asked for, so it has to leave room. In 16 runs of each build, side by side on four busy cores, the fastest 10 s fell from 1,100 to 945 kbit/s. The test is unchanged.
The price is a fifth of the lowest limit, 2% of 10 Mbit/s, and 0.4% of the default. A burst of over 375 kB would still fail the test.

Stopping workers also broke another of the test's bounds, in two of the 18 runs after the mend, none of the 18 before, and one of six earlier runs with other pauses. A stopped worker behind the relay counted 110.0% of its upload twice, and 88% of
a download of 0.4 MB once. Busy loops never did that. The mend does not touch the counting, and we did not look for the cause.

Honest links are slower. `home --workers 100 --bases 500M`, unchecked, on an overloaded machine, took 26.5 and 28.2 s before, and
29.8 and 38.1 s after; that last run made 102 outputs again for no fault, with the load near 400. Notaries' limits count job data alone, and losing the 7 kB took 4% off their bytes.

## A new user's first ten minutes

We played each part from the README, on Debian 12 fresh from `debootstrap`. Rust and the crates' sources were copied in.
`./run` and the worker ran without root. The hosts were containers that booted systemd, and passed the runbook's own test.
Five more were upgraded one by one during a job, between two builds a few commits apart, and then lost power.

| What tripped | Now |
|---|---|
| With an unreachable bucket, `install.sh` would have succeeded, and left the error in the journal. | It waits two seconds, and prints the error. |
| `cp` cannot replace a running program. | The runbook says `install`. |
| Without `sudo` or a C compiler, `./run` said "sudo: command not found". | It says what to ask for. |
| The README put nothing on the path, gave no reads to try, and left the grid key unpinned. | It does. |
| `systemd-analyze security` rated the units 7.7, "exposed". | 2.1, and notaries still run WebAssembly. |

**Windows** needed no change. With Debian's Rust 1.96, `-Zbuild-std` and MinGW, the build without `lab` compiled for
`x86_64-pc-windows-gnu`. Under Wine 8, given the one random-number function that it lacks, two workers passed the
self-test and finalized a job with the reference's root.

## Do the tests guard it?

Each of these was broken, and its test failed: the ceiling, the count of cores, the priority, deleting on leaving, credit for a
cancelled job, `--relay-only`, a tally key in a log, `lab` in the shipped build, and an unguarded Unix call. The build from before
the wire was counted fails the test of rates. The test of third parties ends with a stray packet of its own, which it must see.
