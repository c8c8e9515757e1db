# Whatever loses its protection gets a whole period

- **Problem.** A result's age ran on while it was published. So [unpublishing](bugs/taking-back-a-sample-deletes-study.md), or [publishing another version after a restore](bugs/republished-study-loses-cited-version.md), deleted it at the next tick, which can be a second away.
- **Decision.** From format 9, an order that ends a protection begins the dataset's age afresh.
- **Status.** Current: `restart_ages` in [`ledger/clock`](../crates/core/ledger/src/clock.rs).

| Option | Why not |
|---|---|
| Refuse without `--delete-older`, as `retention set` does | A withdrawal must take effect at once, and its owner may not change the period. A grid in format 8 must replay its log as before, so it does refuse once half the period has passed, and the activation restarts the age of whatever was withdrawn. Our first guard refused only in the last minute, and an independent check lost a study to that. |
| A grace of an hour or a day | It is one more number, and too short for somebody. |
| Keep a hidden version protected for ever | A version that really was withdrawn would never expire, and no command names one version. |

These were argued, and not built.

## Every protection

| What protects | How it ends | What follows |
|---|---|---|
| A result's own page | `job unpublish` | A whole period |
| A published study | `study unpublish`, or publishing one version of a hidden study | A whole period |
| A page that a restore has hidden | It does not: the result is kept as a published one | |
| A running job, or an upload that has copied a dataset | The job ends | A whole period, as before |
| An open upload that includes a dataset | It is deleted, or lapses | A whole period. The search for other cases found this one, and the next. |
| A dataset that includes another | It is deleted | A whole period |
| The same | It expires | Nothing. Nobody has used either for a period, and otherwise a sample of ten lanes would take ten periods to go. |
| No retention period, or a longer one | `retention set` | It is refused if anything is due, as before. |
| A publication that came after the backup | A whole restore | Nothing expires until `cluster confirm`, which is refused if anything is due. The manual says to publish again first. A result that is nearly due gets no new period. |
