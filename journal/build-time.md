# A quicker first build, and a smaller worker

- **Problem.** The first `./run` compiled for 50 CPU-minutes (41 at 4d8dca2), and the program for volunteers had 30 MB. The aims were a third less, and 25 MB.
- **Decision.** `./run` has a profile of its own, `quick`. Releases and benchmarks keep theirs, in which the WebAssembly compiler is now built for size.
- **Result.** 28 CPU-minutes, which is 44% less than before and 32% less than at 4d8dca2. The worker has 22.5 MB.
- **Status.** Current.

## Where the time went

Over half was the last step, in which LTO optimises the whole program again: 1,550 of 3,000 CPU-seconds. Next came the coordinator (122), Cranelift (110), the lab (99) and the notary (86).
Dependencies that we could do without, such as HTTP/2, `wast` and `uom`, were under 30 each, so none was removed. Each row is one clean build on a busy machine.

| | CPU-minutes | Worker, MB | At run time |
|---|---|---|---|
| Level 3, with thin LTO | 50 | 30 | |
| For size, with one unit for each crate and no LTO. Kernels, the scheduler and tokio at level 3. | 32 | 21 | Coordinators take half as much user time again, and notaries 10 to 20% more. The reference is about the same. |
| Level 1, in four units | Stopped: no crate built much faster than for size | | |
| **`quick`:** as the second row, with only kernels at level 3, and 13 crates that hardly run at level 0 | **28** | | Compiling and running a module of 94 kB takes 0.5 s, in place of 0.35. Servers were not timed again. |
| A release, with the WebAssembly compiler and other rare code for size | | 27 | Not timed. That module should cost no more than in `quick`. |
| **The same with `reqwest` and the worker's own crate for size, and one unit for each crate,** as `scripts/release` builds | | **22.5** | |

Sizes are of stripped programs for x86-64 and glibc, and all but the last include the lab's liars. The static program that is shipped has not been built again.

We had hoped for one profile. But coordinators bound the largest grids, and a slower one is no price for a build that is done once. So `./run lab bench` still builds a release.
