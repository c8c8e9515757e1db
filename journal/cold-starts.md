# No order to destroy outlives a cold start

- **Problem.** A restored ledger may have forgotten a longer retention period, a publication, or the correction of a command that is still on its way. The grid tried to notice restores, and could not notice snapshots of whole disks.
- **Decision.** It no longer tries. After every cold start, orders under way are void, and nothing expires until `assay cluster confirm`.
- **Result.** Two tests that were expected to fail pass. The marks, the witnesses and their wait of ten minutes are gone. Expiry no longer goes on by itself after a power cut.
- **Status.** Current.

## Options

None of these costs measurable time, so they were compared by argument.

| Option | Why not, or why |
|---|---|
| Notaries witness each change to retention | This was [the earlier design](bugs/restore-applies-old-retention.md). It failed if the stores were restored too, or had not heard yet. |
| A grace period after each start | Its clock is in the snapshot, so it only puts the loss off. |
| A trash, which only a fresh order empties | Every grid would need a timer outside it, even one that never restarts. |
| Wait for the operator after a cold start (chosen) | One rule, with no timer. A grid of one host needs the command after each restart. |

## What a cold start is

It is a recovery quorum in which the voters that have not stayed up are a majority, or one that begins a new epoch. The quorum that founds a grid is none.

The first draft counted every recovery quorum. That is safer, but two quick restarts in a row make one, and expiry is promised to go on through those.
The second counted only one in which nobody had stayed up, which [missed snapshots beside a member that was cut off](bugs/snapshots-beside-a-cut-off-host.md).

Every later leader must know of a cold start, also if the first dies before it has recorded it. Passing that on with admissions and votes would have added state to the recovery protocol. But a recovery already skips a random number of terms.
A cold start now skips at least 2^30, and any other recovery under 2^24. So the log itself shows it. The leader puts `ColdStart` in front of each batch until its ledger has it, and so no queued order comes first.

## What nearly went wrong

- **The old commands cannot replay as nothing.** `WentBack` and `Forgot` paused retention, and changed the mark that later orders quote. Skipped, they would let old ticks delete results, and refuse the openings of acknowledged jobs. `format_3_pause.rs` replays both exactly, and `tests/backups` has a log with each.
- **Voiding by forgetting the edits** tells the copy of a request that had taken effect that nothing was changed. That was rare after a restore, and would be common after a power cut. The edits now stay, under new marks.
- **Two kinds of order had no mark to void.** One is the deletion of a forgotten job, which nothing can overtake. It now needs a mark of this history. The other is a deletion without `Assay-Edit`. It is refused until the confirmation, unless its job is newer than the cold start.

## Limits

- A request without `Assay-Edit` has no age. From format 5 on it [never destroys](bugs/deletion-outlives-confirmation.md) what is older than the cold start.
- An entry at the end of a snapshot's log may have been acknowledged, so it is applied, even if the lost history dropped it. [No fix is possible](admitted-holes.md#the-end-of-a-snapshots-log).
