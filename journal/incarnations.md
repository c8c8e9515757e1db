# A whole restore begins a new incarnation

- **Problem.** A restored host has the same disk whether it is to catch up or to take the grid back. So [a host that the operator overlooked](bugs/restore-after-growing.md) undid a whole restore. The runbook took 1,280 words, and `tar` with three different depths.
- **Decision.** A backup starts only through `assay restore`, which is told what is meant. A whole restore writes a new name into each folder, and hosts of different names refuse each other.
- **Result.** One restored host of three is no longer overruled. Restoring is one command for each host.
- **Status.** Current.

## Options

These were compared by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| What is a member of another incarnation to Raft? | An absent one. The recovery protocol and its model are unchanged, and the restored side waits for the operator. | An empty disk. A backup of a grid of one, and the two hosts that came later, would then each elect a leader. |
| Does one incarnation outrank another? | No. Hosts that were left running go on serving, and the status names the conflict. | A counter. One mistaken command on one host would stop a healthy grid. |
| Where is the name? | In a file in each node's folder, and a header on its requests. | In the settings, which would all need installing again. In the ledger, which an empty host lacks. |
| What of an empty disk? | It takes the name of the leader that fills it, or of the coordinators that are ready. | Telling it, which would add a step to replacing a disk. |
| Where do the replaced files go? | Into a folder inside the node's own, on each disk. | Beside it, which fails for a mount point, and breaks a link. |
| When is the file checked? | While it is unpacked into a draft. | In a first pass, which a pipe does not allow. |

A notary's questions carry its incarnation, so it deletes nothing on another's word. It also withdraws, within about a second. Until then other notaries can still read and write its objects, which are named by their content.

Keeping the replaced files on their own disk had one flaw at first. In a linked `incoming`, the notary took that folder for a store, and would not start. It now skips it.

## Limits

- A plain copy of a stopped host, and so a backup of 0.3.0, looks like a folder that was moved. It still starts without the command, and the older checks for copies still apply to it.
- The notary's half of a backup of 0.4.0 has no mark. Only its coordinator refuses to start on it.
- A folder that has lost both `INCARNATION` and [its spare](bugs/missing-incarnation-keeps-host-out.md) is taken for the original incarnation, since grids that were never restored have no such file. We tried that on a restored grid. The host is refused, keeps its files, and is named in the status, and a copy of the file mends it.
- Snapshots of some hosts' whole disks look like hosts that fell behind.
