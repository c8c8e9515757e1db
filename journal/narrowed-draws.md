# Full audits off the operator's link

- **Problem.** At the k-mer job's size, a pipeline with no seal sent 12 TB to the notaries, and took six hours on 10 Gbit/s. An eighth of the auditors cannot be connected to, so all that they read passed through a notary.
  And each mapper's auditors all asked its producer for the input at once, tired of waiting, and took it from the notaries.
- **Decision.** Where that costs more than it saves, auditors are drawn from the connectable accounts, and the task gets one more. The first stage's auditors take turns at the workers' copies of the input.
- **Status.** Current. The code is [`policy/audits`](../crates/core/scheduler/src/policy/audits.rs), and the bound is in [`risk`](../crates/core/dataflow/src/risk.rs).

## The rules

1. A first draw is *narrowed* only if the connectable accounts are 80% of all, are enough for the whole draw, and the further auditor makes up for it: `(d + 2) / (d + 1) × f / 0.8^(d + 1) ≤ 1`. At 2% that holds up to 16 auditors.
2. It is narrowed only if the others' bytes would keep the link busy for longer than one more run of each task takes. Workers can sway that estimate, but both kinds of draw are within the bound.
3. A replacement is narrowed only if the first draw was, and the pool is still that large.
4. The ledger holds an output to the auditors that it was promised. Before, it demanded only the pipeline's number, so a further auditor's silence would have waived it.
5. While the link is the slower way, a first-stage task has as many auditors fetching as it has holders. A mapper's auditors also wait for those holders before they ask a notary, and one more may queue.

## What each change gains

Simulated with `--example profile -- audited`: a fortieth of the job, the fleet and the link, with tasks of full size, seven auditors, liars, churn and homes' NATs. Bytes are multiplied by 40. The hours include an upload of 0.56, and the bytes include a result of 0.64 TB. Seeds 1 and 2.

| | Hours | TB from workers to notaries | Of those, passed through | Times that notaries sent the input |
|---|---|---|---|---|
| Plain draws | 6.4, 5.7 | 13.8, 11.6 | 6.2, 4.6 | 4.0, 3.9 |
| Narrowed, but for the first stage | 3.8, 3.5 | 4.8, 4.4 | 2.6, 2.1 | 3.4, 3.4 |
| Narrowed in all stages | 3.6, 3.6 | 1.3, 1.8 | 0 | 3.9, 3.8 |
| And auditors take turns | 2.5, 2.9 | 1.6, 1.8 | 0 | 2.5, 2.5 |
| **And they wait for the holders** | **2.4, 2.3** | **1.6, 1.5** | 0 | 1.8, 1.7 |
| The same, with no auditor in the queue | 2.6, 2.4 | 1.7, 1.5 | 0 | 1.8, 2.0 |

Seeds 3 to 6, which I did not tune on, took 2.2, 2.3, 2.3 and 2.6 hours, and 1.7, 1.7, 2.1 and 2.0 TB. **So the aim of 2.5 hours is met in five runs of six, and that of 1.5 TB is missed by a sixth on average.**
After other changes to the scheduler, seeds 1 and 2 took 2.54 and 2.30 hours, with the same bytes, so that margin is within the noise.
What comes besides the result is the reducers that notaries run, for liars and after an audit's second silence. More replacements would save some, but change the bound.

With 2% stallers the job took 3.0 hours and 3.0 TB. With 2% who feign open NATs it took 2.9 hours and 5.0 TB, since they are drawn and then read through a notary. One run each.

For a stage with no shuffle, 40 tasks of 60 s with six auditors, turns cut the input that notaries send from 2.4 times to 1.4. The job takes 325 s in place of 263.

## Forgeries

| Colluders push the pool to its limit, produce the task, and knock a lone honest auditor off | Auditors needed | Forged | Bound |
|---|---|---|---|
| The simulator, 3,000 seeds, a fifth of 30 accounts, one try | 1 | 8.9% | 40% for a plain try |
| | 2 | 1.6% | 12% for a plain try, and 37.5% in the receipt |
| The ledger alone, 4,000 jobs, a tenth of the accounts, with retries | 1 | 9.3% | 49% in the receipt |
| | 2 | 2.0% | 7.4% in the receipt |

## Options

| Option | Why not |
|---|---|
| Count every new pipeline's auditors for `f / 0.8`, and record that in it, as a review proposed | It needs a new field in pipelines, receipts and parents' terms. And every job would pay, also on a grid where all can connect. Paying by the output needs no new format, and leaves receipts as they are. |
| Draw plainly, and again if somebody cannot be connected to | Colluders would have two chances. |
| All audits wait for the holders | Built. Where the notaries have room, a slow holder then costs far more than it saves. Listing no holders there instead broke two tests. So the assignment says it, in a flag that only seals had used. |

A client that assumes more hostile accounts than a parent job did adds to that job's risk the narrowed tries that rule 1 would have forbidden at its own share.

## Wrong guesses

- **That the first stage need not be narrowed,** since it reads from the store. Its auditors become holders, and reducers read from them through the notaries.
- **That an audit's time could be measured from its clock.** That clock stands while bytes flow, so the first stage's median collapsed, every audit ran late, and the job took 4 hours.
