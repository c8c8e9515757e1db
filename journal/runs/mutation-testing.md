# Mutation testing

- **Problem.** A test suite can pass while a rule that it should guard is broken. We did not know which rules of the trusted core were in that state.
- **Decision.** Break the code in small ways (*mutants*) with [cargo-mutants](https://mutants.rs), and see which breaks no test notices. Write tests for those that matter.
- **Result.** Of 562 mutants of the ledger, 157 got past its tests. With the new tests 26 do, and none of those bears on a result, a conviction or a saved job.
  Of about 870 mutants of the scheduler's policies, 345 got past the quick tests. With the new tests 92 do, and none of those bears on the fairness of a draw or on the rule for slowness.
- **Status.** Current. It is run by hand, and is not part of `./test`.

## The ledger

    scripts/mutate-ledger

**The ledger's own tests now catch 536 of its 562 mutants, against 405 before. No survivor can finalize a wrong result, convict an honest worker or lose a job.** No bug was found in the ledger itself.

**What was run.** cargo-mutants 27.1 lists 631 mutants, of which 562 compile. Each met only the tests in `crates/core/ledger`, which take about two seconds. Three made a test hang, and count as caught.
The simulator and the tests of real processes were not run, and would have caught some of the survivors. After the new tests were written, only the survivors were tried again.

| Code | Mutants | Survived before | Survive now |
|---|---|---|---|
| `work`: answers, audits, proofs, verdicts and lineage | 302 | 93 | 6 |
| All else: jobs, intake, members, quotas, deletion | 260 | 64 | 20 |

These are the worst of the mutants that had survived. Each now fails [a short test](../../crates/core/ledger/tests/rules/main.rs).

| With the mutant | Could have |
|---|---|
| A full audit counted as proof while an auditor disagreed, or had yet to answer. | Built later proofs on a doubted output |
| A notary's acknowledgement counted for another table, or after a comparison with the wrong earlier one. | Left the readers of a false piece in place, or convicted them |
| A replacement inherited the old output's place in the store. | Finalized a result that was not stored |
| A conviction voided outputs that a seal, a notary or another worker had confirmed. | Thrown away good work |
| A submission was accepted for another program than the one its parts were tallied for. | Sealed against the wrong tallies |
| Forgetting an old deleted job freed the idempotency key that a newer job had taken. | Run a retried job twice |
| An enrolled worker that showed another invitation moved to that account. | Let one machine vouch as two accounts |

The first 48 tests, written from the code and the list of survivors, left 39. We had expected those to be harmless, and two were not. One was the last row above. With the other, the readers of a replaced output
stayed proven, if their own pieces had not changed, although the output itself no longer was. So read every survivor, also after a good score.

| What survives | Mutants | Why it does not matter |
|---|---|---|
| Activating a format | 6 | There is only one format, so there is nothing to activate. The upgrade test does it with a second. |
| The public page's project and certificate, and an owner's name | 6 | The ledger only stores these. No job depends on them. |
| Which cause a conviction is shown with, and which conviction a redone task is counted under | 5 | Figures for people. They change neither who is convicted nor what is redone. |
| Shortcuts, and one equivalent comparison | 5 | The ledger ends in the same state, though it may take longer. |
| The exact bound on an upload's charges | 3 | It is twice the most parts that a job may have, and no mutant brings it below that number of parts. |
| A stage with no auditors needing some after many retries | 1 | It is stricter than the original, and only the lab allows such a stage. |

## The scheduler's policies

    cargo install cargo-mutants
    scripts/mutate-scheduler /tmp/mutants                 # the quick tests
    scripts/mutate-scheduler /tmp/mutants --seconds 200   # then the survivors against every test, which takes hours

**What was run.** The mutants are all that cargo-mutants 27.1 lists for `crates/core/scheduler/src/policy` and that compile. The simulator's whole suite takes over ten CPU-minutes, and a rebuild for each mutant would add
more. So the script compiles all mutants into one build, and runs each against the *quick* tests: those that take at most 0.3 CPU-seconds. That was 93 of the simulator's 168 tests at first, and later the new tests too. It takes about ten minutes on five busy cores.
Afterwards, 35 mutants that take out a whole rule also met the tests of up to a second. **The slow tests, with their thousands of seeds and their whole benchmarks, were not run against the mutants.** So a survivor below may well be caught by `./test`.

| Policy | Mutants | Survived before | Survive now | What still survives |
|---|---|---|---|---|
| `audits`: who is audited, and by whom | 91 | 35 | 2 | `<` for `<=` |
| `sybils`: an account's share of the work | 18 | 14 | 1 | `>` for `>=` |
| `speculation`: the bound on delay, and its brakes | 112 | 38 | 0 | |
| `retry`: what a failure counts for | 44 | 16 | 2 | `<` for `<=`, and `>` for `>=` |
| `claims`: how far a worker is believed | 39 | 15 | 3 | What share of an output a spot check or a single piece is |
| `estimate` | 97 | 36 | 8 | Disk costs, and the bytes of reducers that have not started |
| `needs` | 141 | 31 | 8 | Attempts that start or end a little sooner or later |
| `disk`, `sources` | 56 | 29 | 5 | Which holders are listed when pieces are tiny |
| `placement`, `shuffle`, `prefetch` | 275 | 131 | 63 | Arithmetic that affects only speed |
| All | 873 | 345 | 92 | |

"Before" is of slightly older code, with 870 mutants. The one rule added to `placement` since, for jobs that are crowded out of the notaries' slots, was not mutated, and nor were `state` and `step`.

**Why so many survived.** The scheduler had no tests of its policies, only whole jobs in the simulator. The policies overlap, so a job ends in good time with one of them broken. These all went unnoticed by the quick tests:

- A draw that returned too few auditors once others had been drawn for the task, or had dissented.
- Proven work that earned an account 256 times too many workers.
- An auditor that could hold up a full audit by claiming an outage, or a full disk.
- One old failure of a notary that kept every attempt from ever running late.
- The brake that makes no copies while links are full, taken out altogether.

None of these was a bug in the code. [The 61 new tests](../../crates/core/scheduler/src/policy/tests.rs) call one policy each on a state that is built by hand, and together take a twentieth of a second. Each fails for at least one mutant.
Two new stories in the simulator cover what needs a finalized job: that proven work earns an account more workers, and ends its time as a newcomer.

**No rule was deleted.** A rule that nothing misses should go, so we looked at the eleven mutants that took out a whole rule and passed every test of up to a second. Eight guard against cases that no benchmark has, such as a job that waits for ever
to publish, and now have a test. The other three show in a **simulated** profile:

| Without | Profile | With the rule | Without it |
|---|---|---|---|
| A job's first task on a worker does not count other jobs' backlog | A 1 MB job beside `pilot`, seed 11 | 3.3 s | 22.7 s |
| A member of the shuffle group is weighed by its backlog | `home`, calm, seed 11 | 24.4 s | 26.5 s |
| Pieces for reducers that have not started count as unsent | `pilot`, calm, seeds 11 to 13 | 10, 4 and 13 regenerated | 21, 13 and 28 |

The last is a trade, and not a plain gain: with failing lines, `pilot` took 333, 329 and 305 s without the rule, against 354, 356 and 356 with it. We kept it, since too many copies are the worse failure.
