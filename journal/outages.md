# Waiting out an outage

- **Problem.** Two of three notaries down for 15 minutes, or their disks full for 11, failed every running job, and its upload was deleted.
- **Decision.** An attempt's error has a kind. A kind that waiting can mend is retried for ever and counted against nothing.
- **Result.** A job outlasted a real outage of 20 minutes, and was finalized with the right root 33 s after it. Simulated, it outlasts six hours.
- **Status.** Current.

## How we knew
An independent check killed two notaries and waited. We repeated it with 5 Mbases and three workers, both builds at once:

| | Before | After |
|---|---|---|
| After 15 minutes | failed: "the notaries cannot finish task 1 of stage shuffle" | `verifying` |
| `job explain` after 20 | | "The job is waiting for an outage to end, and has retried for 19m 45s", with the notary's own error |
| Once the notaries were back | | finalized in 33 s, with the reference's root |
| Tasks that notaries ran, of 13 | 5 | 1, which is always theirs |

A runner reported only a string, so the scheduler could do nothing but count: 26 failures of one task failed the job. The last row shows a second
cost. After 13 failures the scheduler took the output for one that no notary can read, and had a notary make it anew. At full size an outage
of a few minutes would have left every waiting table to the notaries.

## The rule
[`FailureKind`](../crates/core/protocol/src/failure.rs) sorts failures by what would mend them, and [`retry`](../crates/core/scheduler/src/policy/retry.rs) acts on it.

- **Transient** (store or notary unavailable, disk full, out of memory, any error of the operating system): back off to 30 s, try another
  runner, and say so in `job explain`.
- **Permanent** (the program failed or panicked; every notary answered and none has the input): counted as before. We kept 26 tries, and
  not one, in case an error is given the wrong kind.
- **A worker's word is a claim.** If it says that no notary answers, the task backs off and goes to somebody else, but is not sent to the
  notaries for it. Otherwise an outage during the first stage would hand them every mapper. A false claim costs one back-off.
- **A full disk can be an attack**, since a liar's output may be huge. So it counts towards making an output anew only if that output is
  larger than the job's input can explain. It never fails the job.

## Options that lost
- **A larger limit, or none.** Any limit is an outage that fails a job. With none, a program that panics keeps its job for ever.
- **Making an output anew after many full disks, whatever its size.** A real full disk then leaves the whole stage to the notaries.

The price is that a task too large for every notary's memory now waits for an operator, where it used to fail. `job explain` says that.

## Saying so at once
At first `job explain` learned of an outage only from a failed attempt. An independent check killed two notaries of three just after a
submission. The mappers kept asking for their input, so nothing failed for 166 s, and all that time the job was said to wait "for a free worker". With
the input lost on every notary, it waited for ever and said nothing. Our test had missed this, because it spared the notary that held the input.

Failing attempts sooner would trade a slow message for wasted work. The coordinators already know which notaries are connected, which are not
ready and which jobs have lost files, so a job's status now carries that, and `status`, `wait` and `explain` print the same warnings from it.
They appear even when the job is not held up, as with one notary down of three.

## Uploads
An upload gave up after 7 s without a notary, and a full store made the client delete it. Files could be resumed with `--key`, but a pipe
could not, and nobody watches an upload of hours. Now an upload that has saved one part waits, and says so. One that has saved nothing
is still refused promptly, as there is nothing to lose.

## A short test of a long outage
Our first idea was to shorten the back-off. It did not help: a save that waits for a dead peer takes 10 s by itself, so 26 tries still took
five minutes. `lab up --failures-max 1` lowers the limit instead, and the test ends after 20 s. With every kind counted as permanent, that test and the
simulated one both fail, and so does this, which fills real file systems:

    assay lab torture --seconds 2 --outage 12 --failures-max 3
