# A sandbox whose outcome is the same everywhere

- **Problem.** A worker whose answer differs is convicted. So a user's program must be unable both to harm a volunteer's PC and to tell one honest PC from
  another.
- **Decision.** Run it as WebAssembly in wasmtime, with metered instructions (*fuel*), a counted call depth and no floating-point arithmetic. Refuse modules
  that would be expensive to compile, and never sign a fault of the machine.
- **Result.** In 100 jobs with colluding liars, every root was right and no honest worker was convicted. A word count takes 1.37 times as long as native code,
  against an aim of 1.5. An older processor took 1.68, and was not measured again.
- **Status.** Current, as amended by the last section, and by [wasi.md](wasi.md), which brings floats and larger modules. [user-seals.md](user-seals.md) runs users' seals in the same sandbox.

**The problem.** A differing answer convicts. So it is not enough that a user's module cannot hurt a volunteer's PC:
it must be unable to tell one honest PC from another, or its author could frame whoever runs it. wasmtime with floats
off and fuel on gets most of the way. We went through what is left, one leak at a time.

| Leak | Options | Chosen |
|---|---|---|
| Native stack: frames differ in size by processor | Refuse recursion (rules out ordinary sorts); treat overflow as a local fault (the job then never says why); count frames in the module | Count, by rewriting each call. The native stack is 64 MiB, and its overflow is still only a local fault |
| `memory.grow` returns -1 when the host refuses | | It never returns -1. Over the job's limit is a rejection; over the machine's is a local fault |
| Short reads show where the host's buffers end | | A read is always whole. Its price depends on its arguments and on which input was read last |
| Instantiation may copy or map memory, by operating system | Turn mapping off; start the meter afterwards | The meter starts afterwards, and start functions are refused |
| The size of input parts is visible to a kernel | | The pipeline file fixes it, and not the planner |
| A new wasmtime may count fuel differently | | The version is pinned, and a test holds one module's fuel to the unit |

Only a list of known traps becomes a signed rejection. Any other error is the machine's, and is not signed.
All of this is by reasoning and by tests on x86-64 Linux. No second architecture or operating system was tried.

**A wrong guess: that bounding a module's size bounds its compilation.** Compiling burns no fuel. With modules held
to 1 MiB, functions to 128 KiB, and locals × blocks to 2²⁰, we wrote modules to be expensive (busy machine):

| Module | Then | Largest now admitted |
|---|---|---|
| Empty functions | 14.6 s, 1.45 GB | 0.7 s, 60 MB |
| Nested loops | stopped at 40 s | 0.2 s, 33 MB |
| Calls in a row | stopped at 40 s | 0.5 s, 53 MB |
| Values kept across calls | stopped at 40 s | 2.0 s, 86 MB |
| `memory.fill` in a row | 31 s, 344 MB | 7.3 s, 115 MB |

The cost grows faster than a function's blocks do, and calls and bulk operations make blocks too. Admission now
bounds the number of functions, and the sum of blocks × (blocks + 8 × locals). This is a bound on the attacks we
thought of. Compiling in a child process with limits of its own would be a bound on all of them.
[A later attack](runs/attack.md#getting-in-the-sandbox-and-the-client) did find more.

**What it costs.** `examples/pipeline/overhead` counts the words of 256 MB with the same C kernel. Medians of 9 runs,
in wall time on a busy machine: 1.104 s with `clang -O2 -march=native`, and 1.131 s in the sandbox, compilation
included, which is 1.02 times. The outputs are equal. That is one kernel, ruled by branches and a hash table; a tight
vector loop would pay more for its fuel. Jobs with no module never start wasmtime.
Making modules [stoppable](runs/attack.md) added a check to every loop. User CPU of the whole process, the least of 9 runs
on a very busy machine, was then 0.98 s native, 1.18 s without the check and 1.26 s with it. The medians, 1.11, 1.69 and
1.27 s, show the noise; one measurement in wall time, at a load of 200 to 300, gave 1.54 times native. On an idle
machine it is now 0.821 s against 1.055, which is **1.29 times**, and 1.30 on the final code. On an older processor it is [1.68](runs/baseline.md), over the aim of 1.5.

**Liars.** `examples/pipeline/liars` ran 100 jobs with a lie in each, on fresh grids where 3 of 15 volunteers
collude. All 100 had the reference's root and convicted a liar: 287 false answers, 236 convictions, none of an honest
worker. As the control, with no audits the same kind of lie spoils the root. That control also found a bug: the
client submitted the draft that the grid had weakened, in place of its own.

**Tests seen to fail** when we broke what they guard: no frame counting (3 tests), no limit of the machine's own (1),
free switching of inputs (1), floats admitted (2), and one byte of slack in the output limit (1).

## Later: one check in each loop, not two

Fuel and epochs each put a check, with a call behind it, at the head of every loop. The same word count on 185 MB, in medians of five to seven alternating runs on a busy machine, compilation included:

| | Seconds | Times native (0.79 s) |
|---|---|---|
| Fuel and epochs | 1.22 | 1.54 (worst 1.67) |
| Fuel alone, which now also pauses a module every 2²⁴ units so that it can be stopped | 1.08 | **1.37** (worst 1.40) |
| Neither, as a floor | 0.94 | 1.19 |

Pausing needs wasmtime's fibers, which also spare a seal its thread. A host call sets the fuel and so puts off the pause; it looks at the flag itself. The older processor was not measured again.
Counting fuel ourselves, with a trap and no call behind the check, might get part of the rest, and was not tried.

Floating-point code is no longer refused, since it shut out every standard library. Its arithmetic is rewritten into traps.
