# An independent check of the work during an upload

- **Problem.** Since [the third check](third-check.md), jobs begin while their input is uploaded, notaries share their sums of its tallies, the seals' loops were rewritten, and tests that had been eased were put back.
- **Method.** Read every changed test and the code that a result rests on. Then record what clients see while nodes fail under load, and hold the record to each promise.
- **Result.** No promise was broken in 828 jobs and 766 faults. Two tests are still less strict than at 4d8dca2, and three rules for side inputs have lost their test.
- **Status.** Current for the code of 0e1fb6f. All runs used a release build, two at a time on eight cores of one busy machine.

## The promises, and what holds them to a record

| Promise | Torture | Sources | Wide |
|---|---|---|---|
| An acknowledged job is never lost, and ends. One key makes one job | Yes | Yes | Yes |
| Without a majority, submissions are refused | Yes | No | No |
| The root is the reference's, and neither it nor the receipt changes | Yes | Yes | Yes |
| Status never moves backward | Yes | Yes | Yes |
| Finalization is never early | By the grid's own figures, and by the root | By the root | By the root |
| No task uses a byte that differs from its commitment | Only in that no honest worker is convicted | The same | The same |
| Work during an upload changes no result, also if it is resumed with other reads | Yes, with one slow client | No | Yes |
| An open upload is no job | Yes | Yes | Only at the end |
| A job has every source, each once, and its receipt has their checksums | No | Yes | Yes |
| Lying mappers are found among more than 32, whose tallies are [shared in groups](../tally-groups.md) | Not on purpose | No | Yes |
| Five hosts carry on with two down, and workers need no UDP | No | Yes | Yes |

*Sources* is `scripts/check-sources`. *Wide* is a copy of it with other jobs and faults, which was not kept. Its jobs have 33 to 97 mappers, or come through slow pipes. Most of its liars are mappers.
It kills, pauses or wipes notaries, mostly within 2.5 s of an acknowledgement, and often kills or pauses the leader with them. It can fail: with `--assurance none` it found a wrong root.

    assay lab torture --seed 8411 --seconds 200 --clients 6 --workers 14
    scripts/check-sources target/release/assay DIR --hosts 5 --relayed 50 --seconds 100 --seed 8431

## Counts

| Run | Seed | Jobs | Faults | Convictions | Broken |
|---|---|---|---|---|---|
| Torture | 8411 | 267 | 297 | 27 | 0 |
| Torture, `--changes` | 8412 | 298 | 161 | 42 | 0 |
| Torture, three coordinators, jobs of up to 60 Mbases | 8413 | 91 | 215 | 51 | 0 |
| Sources, five hosts, half without UDP | 8431 | 14 | 7 | 8 | 0 |
| Wide, three hosts | 8421 | 33 | 21 | 51 | 0 |
| Wide, five hosts, 40% without UDP | 8422 | 42 | 20 | 24 | 0 |
| Wide, five hosts | 8423 | 41 | 24 | 53 | 0 |
| Wide, three hosts, no UDP | 8424 | 42 | 21 | 43 | 0 |

No run failed, and none was repeated. The torture cancels some jobs and makes others trap, so 578 of its 656 have a root. The scripts also replace a worker about every two seconds, which is not counted.
Of the wide jobs, 139 had more than 32 mappers, and in those 44 lying mappers were found by a broken seal. A notary was wiped just after an acknowledgement 32 times.

Faults did cost time. A few jobs of seconds took up to 77 s. The slowest made 62 outputs again, while its whole fleet turned over about once a minute. With two of five hosts frozen, many calls took 6 s.

## The code, by reading

We found no way to pass a wrong output, or to convict an honest worker, in any of these.

| What | Why it holds |
|---|---|
| Groups of tallies | A group's name covers the job, the round, the program, the width and each mapper's parts. Only a closed input has groups. A wrong sum convicts nobody, since a notary runs the task first. |
| The seal's check of links | Every pair with one hash is still compared. A junction is now checked once, at its second visit, and the check depends only on the junction. |
| AES in registers | A quarter of a value, a weight and the count take 32, 23 and 9 bits, so no sum overflows. Heavier weights take the portable path. A test holds both paths to the definition. |
| A reducer's answer for replaced inputs | It is refused unless an input was replaced during the attempt, and nobody reads it until its seal holds. |
| Draws after a leader has frozen | Below. |

**Draws.** We froze the leader of 24 idle workers, and submitted a fully audited job, twice. A third of the workers were missing for 17 s. Every task was committed after 3 s, but no audit began until they came back.
The rule has limits. A new leader that has seen no earlier one does not wait. Attackers who join just after the failover hide as many missing accounts, which turns 2% into about 2.2%.
No test covers how the number of accounts reaches the scheduler. The one test sets it by hand.

## Changed tests

Every verdict comes from reading. We broke nothing to see a test fail.

| Test | Verdict |
|---|---|
| The simulator's targets, random seeds and stories | As strict as at 4d8dca2: churn is silent, and the limits are the same. Its mappers now begin during the upload, as real ones do. |
| The ETA of the last tasks, batches, tiny pieces, slow holders, second holders | Back at their first bars. |
| `a_strangers_claim_to_hold_an_output…`, `a_lost_output_does_not_wait_for_a_slot…` | **Less strict than at 4d8dca2.** A silent worker had 3 and 5 s, and now has its mapper's time on top. The old limits hold for a killed one. |
| `those_who_are_between_coordinators_are_drawn_like_the_rest` | Stricter. A fair draw failed the old one about once in fifteen, and a draw that gave them a third passed half the time. Forty seeds at two fifths do neither. |
| `hosts/privacy.sh`, the minimap2 example | As strict as before they were eased. The example may take ten jobs to convict, and each must be right. |
| `hosts/resize.sh` | Stricter: the notary crashes too, and a job runs meanwhile. |
| The prefetching of parts | Most went with their mechanism. One that had not, on ending another's prefetch, is back. **Side inputs have no test** of taking a quarter of a disk, of going after an hour, or of being adopted by a new leader. |
| `two_percent_of_the_workers_cannot_hold_up_a_job_with_the_parts_that_they_hold` | The same limits, but it no longer asserts that workers serve any part, so it says little about what it names. |
| A holder that starves an auditor, and hostile holders of parts | Their workloads changed with the mechanism. Each still demands that the attack took place. |
| `a_mapper_that_is_replaced_late…`, `a_loss_is_logged_once…`, `a_worker_that_restarts_resets…` | As strict. Only their set-up changed. The first has nine parts for three, so that its liar always has something to lie about. |

## Not covered

Power cuts, since a kill leaves the page cache. Real NATs and delay. More than 24 workers, and so the rules for large fleets and for tiny tasks. Users' seals with more than 32 mappers.
Imports and side inputs under faults. Network cuts in the wide runs. Two lost disks at once. Processors with other vector instructions. Changes after 0e1fb6f.
