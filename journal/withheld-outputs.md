# A tenth of the fleet withholds its outputs

- **Problem.** In the simulated `tenth`, 250 of 2,500 workers that withhold, or send at 21 kB/s, made the job 2.8 and 4.7 times as long.
- **Decision.** A worker that sends two notaries in a row next to nothing, while others' outputs arrive, counts as having left the job. Its work goes to workers that have served a notary well.
- **Result.** 1.15 and 1.20 times as long. All figures here are simulated: `profile tenth 1 --attack withhold --attackers 250`, and `trickle-21k`.
- **Status.** Current. The rule is in [`policy/redo/withheld`](../crates/core/scheduler/src/policy/redo/withheld.rs).

## Where the time went
From the runs' timelines, and a trace of the assignments.

1. **A tenth of the accounts got three tenths of the tasks.** The profile gives attackers lines of twice the median, which they show to the notary that times them. A repair was as likely to go to one that was not yet known, so each stage needed several rounds.
2. **No holder was judged until the input was closed.** Withheld mappers were first made again about 500 s after the upload, although their spot checks had been stuck from the start.
3. **The rule for slow holders grew reluctant.** It waits while a stage's bytes flow, and longer for each sixteenth of a stage that has been redone. With 279 of 400 tables sealed, the inbound link was idle for over 500 s.
4. **Tricklers' tables were read piece by piece.** For an hour, about one table in 100 s was proven, and notaries ran 4,700 tasks. By our reading they ran the graph tasks, and fetched each one's small piece from the trickler. That was not traced to the end.

## What each change gained
Seconds, with seed 1 and one run each.

| Each row adds to the one above | The usual liars | Withholding | Trickling |
|---|---|---|---|
| Before | 3,870 | 10,973 | 18,119 |
| [Copies of splits](split-copies.md) | 3,756 | 9,311 | 12,500 |
| [Paced reducers](paced-reducers.md) | 3,848 | 10,601 | 11,857 |
| This rule | 3,748 | **4,294** | **4,493** |

With seed 2, which the rule was not written on, the three are 3,882, 4,146 and 4,175 s. It has not been tried against attackers on real processes.

The rule's two halves, giving up and choosing proven senders, were not measured apart. The input is sent 1.35 times under either attack, since a withholder gives nobody its split either.
On a tenth of `tidewater-1g`, whose long sealing hides most of a repair, the attacks cost 21% and 4% before this rule.

## Why it is safe to be blunt
- **Only a notary's read counts.** A holder serves a notary first, and no quorum of workers can frame it.
- The holder's rate is that of all its outputs for the job, so a read that waits behind another does not count against it.
- "Next to nothing" is a sixteenth of what the median account's latest read got, and not a constant.
- **Two notaries must agree,** so one with a bad line frames nobody. Some read must have ended meanwhile, so a failure of the site's link frames nobody either.
- It waits as long as making the output takes, like the rule for a silent holder. Its outputs are deleted, which a worker could do by itself.

## What is left
- A worker that sends at just over a sixteenth of the usual rate, or serves notaries and starves reducers, is left to [the older rule](slowness.md).
- So are the last reads of a job, when no other ends.
- An attacker can become a proven sender by serving one read, and then gets one repair at a time.
