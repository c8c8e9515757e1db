# Revocations outlast a restore

- **Problem.** A restore of the whole grid [let revoked tokens work again](bugs/restore-revives-revoked-tokens.md), and forgot suspensions.
- **Decision.** Each coordinator keeps the file `BARRED` beside its ledger. A restore renames it and leaves it, and the coordinator logs it again before it answers any request or admits a worker. [Only a pardon takes anybody off it.](bugs/second-restore-revives-tokens.md)
- **Status.** Current.

## Options

They were weighed by argument.

| Option | Why not, or why |
|---|---|
| Void every token at a restore | It needs no surviving disk. But every submitter and script stops after each restore, and the same for invitations would send all volunteers away. Rotating the root token does this for whoever wants it. |
| Refuse tokens until `assay cluster confirm` | They work again afterwards, so it is only a warning. |
| Have `restore` read the ledger that it replaces | That ledger may be the damaged thing, and root would replay a log that the node's user wrote. |
| A small file, kept current (chosen) | It needs no new command, so it works in format 4 too. |

## A coordinator with no list

One whose disk was new [answered before the others had logged theirs](bugs/new-disk-serves-before-recall.md). Now each fetches those lists and logs them too. It does so at each start from a whole restore until the confirmation, and needs answers from a majority.

| Option | Why not |
|---|---|
| Wait until every other says that its list is logged | One that is dead, or cut off from the leader, would stop the grid. |
| Log a mark for each list, and answer once a majority's are there | It needs a new table in the ledger, and does not wait for the one coordinator that has the newest list. |
| Ask only from format 7 on, as for any new request | The first restore after an upgrade is of an older backup. An earlier release answers 404, which counts as an empty list. |
| Ask at every start | Each restart beside a silent host would take 2 s longer. |

## Limits

- If no coordinator's disk survives, or all go back to snapshots, nothing has the revocations. No design can recover them.
- The coordinator that takes a revocation saves it before it answers. The others, and convictions, follow within two seconds.
- A coordinator whose disk was lost has no list. If such coordinators make a majority, they answer without the list of one that is silent for 2 s.
- A conviction comes back as an operator's suspension, without its evidence. From format 6 on, [an old list undoes no pardon](standings.md).
