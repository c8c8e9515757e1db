# Deletion, retention and quotas

- **Problem.** Nothing could be deleted, one submitter could fill the store, and the ledger remembered every job for ever.
- **Decision.** Deletion is a fact in the ledger, which each notary keeps comparing its disk with. Retention runs on a clock of the ledger's own. A notary has the
  ledger charge for each part before it stores it.
- **Result.** On real processes, a notary that was down during a deletion and one that got its old disk back both freed their copies, and no loss was reported.
- **Status.** Current. `lab torture` does not delete yet. The options below were weighed by reasoning, and none was measured.

## Deletion is a state, not a message

Telling the notaries to delete would miss one that is down, and could not know of a backup that is restored next year. They already ask the ledger what each job
needs, so a deleted job answers as a cancelled one does: nothing. Repair copies only what the ledger lists, so it cannot undo that. Objects lie under their job's
id, so no reference counts are needed.

Three things assumed that a finalized result is for ever:

- The collector marked a result as tidy and never asked again. It now gets the list of needed jobs every 15 s, at 45 bytes a job, and asks about any that is missing from it.
- A download that found no file reported "DATA IS LOST", going by a cached listing. It now asks the ledger first.
- A loss could be cleared only by a survey that heard every notary. Deleting the job now clears it too.

A deleted job's key is freed. Otherwise a workflow that derives its keys from its inputs could never make an expired result again.

## Retention does not trust a host's date

If the leader deleted whatever is older than its own date, one wrong clock would delete every result. So the ledger has a clock. The leader moves it on every ten
minutes, paced by a monotonic timer, and it can gain at most twenty minutes each time. A date that is far ahead therefore halves the period at worst. After an outage the clock lags, and results live longer.

## Where a quota is enforced

| Option | Why not |
|---|---|
| At submission | The upload is stored by then, and a client need never submit. |
| The client declares a size | Nobody knows the size of a pipe, or what gzip packs to. It is kept only as a low estimate, for refusing early. |
| Each notary counts what it takes in | The count is lost with a restart, and three notaries allow three times the limit. |
| **One ledger entry for each part** (chosen) | Exact, and safe to repeat. It costs a commit for each part, and only for submitters who have a limit. |

An upload counts as a job from the start, so that it is not refused for that reason after two days. A k-mer job's result is bounded by its input, and is
never a reason to throw the volunteers' work away. A user's pipeline is not so bounded, and fails when its proven outputs pass the limit.

## What the ledger forgets

A job with no data keeps its status until 10,000 newer ones have none, and then only its id, for 250,000 more. The id matters because a notary never deletes a job that the ledger has not heard of: that
rule protects results after a forced recovery. A conviction now carries its stage's name, since another job's receipt may cite it after its own job is forgotten. What still grows is what
the operator admits: kept results, accounts, their workers, and convictions.
