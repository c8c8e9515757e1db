# Overflow checks in release builds

**Problem.** Tests ran with Rust's overflow checks, and the shipped program without. So a size that a worker, a client or an archive claims could wrap there in silence, and look small to a limit or a grant.

**Decision.** `[profile.release]` has the checks, for every crate of ours but `tidewater`, which holds the k-mer kernels. Libraries are built without them, as before.

## Options

| Option | Why, or why not |
|---|---|
| Leave them off, and use `checked_` or `saturating_` where it matters (as before) | It rests on our seeing every place. |
| Deny clippy's `arithmetic_side_effects` (weighed) | It names about 1,100 lines outside the kernels and the tests. Most are counters, and the noise would hide the few that matter. |
| Checks in the kernels too (weighed, not measured) | A check in a loop keeps it from being vectorised. The decoders there are fuzzed with checks on, and a kernel's bytes must not depend on its build. |
| **Checks everywhere else** | The shipped program then does what the tested one does. |

The risk is that a check turns a harmless wrap into a panic that a stranger can cause. So we looked for such places first.

## What we looked at

| How | Found |
|---|---|
| We read the lines that clippy names, but for the `raft` crate's, and every `sum`. Where a number comes from outside, we traced it to its bound. | The client added an archive's sizes to those of a pipeline's modules, or of a dataset. `job explain` subtracted two dates. All now saturate. |
| A proxy sent each kind of request of a day's work again, with each number in turn made 0, 2¹⁶−1, 2³¹, 2³²−1, 2⁶³ and 2⁶⁴−1. That was 1,974 requests, to a checked build. A mock archive claimed files of up to 2⁶⁴ bytes. | No panic, and no node stopped. |
| The same six values for the client's options, in about 270 command lines. | [`--threads` had no bound](bugs/too-many-threads-abort.md). |
| libFuzzer, for 100 s on each of its 26 targets, on a busy machine. | Nothing. |

The simulator and the tests have always had the checks. [The torture ran on a checked release build](runs/seventh-release.md).

We had guessed that the scheduler would have the most to mend, since workers feed its sums. But each of those was already capped where it enters.
