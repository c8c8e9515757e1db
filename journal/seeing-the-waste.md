# Seeing the waste

- **Problem.** Five tries of 20 TB, and one of 2 TB, failed because a small signal set off a remedy of the job's size. The scheduler logged nothing of what it threw away, so each cause had to be inferred afterwards.
- **Decision.** The leader logs each discard, with its rule, what that went by, and its bytes. The simulator counts the mappers' runs against a budget: once a pass, plus those whose holders really left or lied, plus a tenth.
- **Result.** The count shows two of the known loops in under a second each. An outage of 25 s, which ends no session, runs 758 mappers where 400 were needed. Restarting 14 workers of 20 runs 991, and cuts a job that fits into two passes.
- **Status.** Begun, in [`scheduler/waste`](../crates/core/scheduler/src/waste.rs) and [`sim/waste`](../crates/testing/sim/src/waste.rs). No rule that discards work has changed yet, so both cases are [expected failures](../crates/testing/sim/tests/policies/waste.rs).

## The record

`grep 'gave up work' LOG` on the leader lists the entries, and `assay_discarded_bytes_total` sums their bytes. The simulator has them as `Sim::discards`, and its `profile` example prints the mappers' runs over those that were needed.

| Option | Why, or why not |
|---|---|
| Log in `State::discard`, which every deletion goes through | It does not know the rule, and would write 2,000 lines for one pass. A lost worker and an eviction do not go through it. |
| A new effect of the scheduler's | Each owner would have to handle it, and tests that read the last effect would change. |
| **A list that the owner takes, as it takes the count of rescues** | One entry for each act of a rule. No decision can read it. |

A wrong guess: the first version recorded only deletions. In the outage above it recorded nothing, since those outputs are made again while their holders keep them. That is now the rule `RemadeForSilence`.

## The count

A pass counts as needed only if it ran to its end. That flatters a needless cut, whose later passes do end: in the second case above, 400 runs were really needed, and the count allows 800. Twins, which are second holders that are made on idle lines, count as waste.

## What is not done

- The budget is asserted only in its own tests. The other simulated jobs, the torture and the benchmarks do not assert it yet, since it would fail wherever workers fall silent.
- Copies that are made for slow holders, and rivals of late attempts, are counted but not logged.
- A notary that withdraws logs why. The leader logs only that it is gone, and nothing counts how many are out on suspicion.
