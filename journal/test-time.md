# One queue for all tests

- **Problem.** `./test` took 43 to 49 minutes on 32 cores. It ran five checks in turn, and then 87 test programs, each waiting for its slowest test. Two tests compiled large programs.
- **Decision.** Everything is compiled first, side by side. Then nextest runs all tests from one queue, longest first, with one slot for each core and no retries. No test's limits, workload or seed changed.
- **Result.** The aim is 22 minutes. On 23 cores of an overloaded machine, a cold build and the lints took 20 minutes, and the tests 14. On 32 cores whose host took 40% of the time, the tests took 14 minutes too, and 9.5 with nothing else running. No cold run was timed on an idle machine.
- **Status.** Current.

## Where the time goes

One run of 2,603 tests, 18 at a time on eight cores, beside other compilers, took 25 minutes. Its wall times are inflated by that load. CPU time is the kernel's `task-clock` for a test and all its descendants.

| Tests | Sum of wall times, s | CPU, s |
|---|---|---|
| Real processes, in the crate `assay`, but for the next row | 10,640 | 3,830 |
| One swarm of 1,000 workers, under churn | 890 | 1,700 |
| The simulator | | 2,520 |
| All others | | 880 |
| **All** | **25,890** | **8,930** |

So the tests need under five minutes of 32 cores. A cold build of them takes about as long: 90 CPU-minutes, and 4 min 44 s. The rest of the old time was spent with most cores idle.

## What each change gains

None was timed by itself on an idle machine. These follow from the run above.

| Change | Gain |
|---|---|
| One queue | The largest. Each program used to wait for its slowest test. In `known_bugs`, `hosts` and `open_bugs` alone, those take three to four minutes each, mostly on timers, and now overlap. |
| Longest first | A test of four minutes no longer starts last. |
| Garage is built beforehand, and not optimised | It takes 8 CPU-minutes beside the main build. Before, the notary's tests stood still while it was built with full optimisation. Its tests pass as before. |
| Lints, installs and the previous release beside the build | They fill the cores that the build's narrow stretches leave idle. `make` gives all the cargos one job for each core, so a small machine is not flooded. |
| No incremental compilation in CI | 5.5 GB of disk. |
| minimap2 and seqtk are built beforehand | Only 11 s and 7 s, where we had guessed minutes. But their tests now need no network. |
| `./test --quick` | For a newcomer: 12 CPU-minutes from a cold start. It took 9 min 39 s on four cores that were shared with other work. |

## What went wrong, and what we left

- **We guessed that the simulator was the heaviest load. A single swarm is.** Its test uses a fifth of all the CPU time. While it ran, the test of a worker on a slow line failed: its workers, which run at low priority,
  did not fill their line in two minutes, most likely for want of a core. The swarms and the simulator's seeds now run alone, at the end. Tests that keep a few cores busy, or measure a line, take four slots.
- **Four small tests of `homes` once brought a whole run to a crawl.** Each had a thread for every two cores, which woke a thousand times a second with real-time priority. On a virtual machine whose host was busy, half of all the time was stolen,
  and 44 tests ended in nine minutes. A few homes now get one or two such threads. The benchmarks at full size have as many as before.
- **The test of a worker's line failed again in that run.** We guessed that its one job had sent all its bytes, and added a second. An independent check found no evidence for that, and the new form weaker, so it is undone. A failure now shows the job's state. In the same run a test of full notaries failed, since its starved coordinators lost their majority.
- **The test of a coordinator's full disk had a race,** which a slow machine showed. A coordinator let go of its ballast while the disk was still being filled, so the filling took that room too. The coordinators are now paused for that moment.
- **More slots than cores** would be faster, since a test of real processes uses a third of a core. We keep that slack for the deadlines.
- **Lints beside the tests** would save seconds, and put compilers next to deadlines.
- **Three things held only within one process:** the lock around Garage's build, the counter from which the coordinator's harness took ports, and the way in which a test printed a notice past the capture of its output.
  Ports are now claimed by binding them, and `scripts/explain-failures` reads the notices from nextest's report.
- **The tests of recorded grids share fixed addresses,** and their wait for each other counted against their time limit. They now run one at a time.
- **Not tried:** `lto = "off"` for development builds. It should shorten the build, but it slows the programs under test.
