# Testing a seal with its author's own lies

- **Problem.** An independent check wrote a seal that proves a matching optimal by a dual solution, and then removed that proof. `assay pipeline check` still refused 906 lies, and found no flaw. A kernel that did no work passed that seal.
- **Decision.** A stage can name `cheats`, kernels that lie on purpose. One with a witness does not pass without them. The check also lists the seal's refusals that no lie reached.
- **Status.** Current. The code is [`sandbox/check`](../crates/programs/sandbox/src/check.rs) and [`check/refusals`](../crates/programs/sandbox/src/check/refusals.rs).

A blind change to an answer breaks its agreement with itself, so a seal's first and easiest test refuses it. The lie that matters is a whole, consistent, wrong answer, and only somebody who knows the problem can make one.

| Option | Verdict |
|---|---|
| Mutate the witness too, or more cleverly | Not built. Nothing that is blind to the format makes a wrong answer and a witness fit. |
| Only list the refusals that were not reached | It prompts an author to test what they wrote. But a test that was forgotten has no refusal to list, and that was the bug. |
| Cheats as a flag | Not kept from one run to the next. In the pipeline file they are the seal's regression tests. |
| Cheats in the pipeline file, required with a witness, and the list | Chosen. A cheat that tells no lie fails the check too. |

A clumsy cheat still satisfies the rule, so a pass remains no proof.

**Finding the refusals.** Counting calls of `reject` does not work: Rust's SDK has one for all errors, and a C compiler may merge them. So the SDKs put a mark before each reason's text, and the check follows the calls from the seal's
function to the constants that point there. That leaves out the kernels' own reasons.

The list cannot tell a test of the output from one of the inputs, which are proven and which no lie can reach. The distances pipeline reads both with the same functions, and five of its refusals are listed for that reason.
So the list is a warning, and does not fail the check.
