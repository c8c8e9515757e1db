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

## Limits

- If no coordinator's disk survives, or all go back to snapshots, nothing has the revocations. No design can recover them.
- The coordinator that takes a revocation saves it before it answers. The others, and convictions, follow within two seconds.
- A coordinator whose disk was lost has no list. If such coordinators make a majority, they answer before one with a list has started.
- A conviction comes back as an operator's suspension, without its evidence. From format 6 on, [an old list undoes no pardon](standings.md).
