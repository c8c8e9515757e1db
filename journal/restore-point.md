# A whole restore goes back to the first host's ledger

- **Problem.** [One file of a later day undid a restore](bugs/later-file-undoes-restore.md). The hosts are stopped, so all that passes between them is the [incarnation's](incarnations.md) name.
- **Decision.** That name has digests of the first file's incarnation and backup, and the end of its log. A file of another backup whose log ends later is refused. Of another incarnation's file only the store is restored.
- **Status.** Current: [`deploy/restore/point`](../crates/nodes/deploy/src/restore/point.rs).

| Option, weighed and not built | Why not |
|---|---|
| Refuse every file of another backup. | An earlier ledger is harmless, and may be all that a host has. Without it, most ledgers could be empty, and the grid would need a forced recovery. |
| Take only the store of a later file. | The operator may have wanted the newest, and would learn otherwise from a line of text. |
| Compare only the ends of the logs. | The hosts of one backup copy their ledgers some entries apart. |
| Compare the backups when the coordinators start. | It needs a new message between them, and by then nobody knows which file was meant. |

Copies of stopped hosts have no id. But the grid has started cold between two days' copies, which their terms show.

A name that the operator makes up says nothing of a backup, and the newest file then decides, as before. So does one that was printed on a host whose file has no ledger.
