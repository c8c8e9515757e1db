# What no restore can keep

- **Problem.** Four admitted limits can lose data. We looked for a fix for each, by argument, and built none.
- **Decision.** They stay. In each, two situations that need different answers look the same to every process that can act.
- **Status.** Current.

| Limit | Why no fix is possible | What would narrow it |
|---|---|---|
| A whole restore forgets later jobs. | The operator asks for exactly that. If the disks are lost, no byte of those jobs is left. If they are not, `assay restore` keeps the newer ledger and store, and putting those back undoes it. | Signing receipts from the stores' records alone. Those lack the owner, the input's names and the risk, so the receipt would not be the job's. |
| A plain copy of a stopped host starts without `assay restore`. | It has the same bytes as a folder that was moved to a larger disk, which must start. Files that 0.3.0 and 0.4.0 wrote cannot be marked afterwards. Such a host catches up, so what is lost is the intent to go back, and the copy still has that state. | Nothing. |
| Two disks that are lost before repair lose input, and three a result. | Any number of copies is lost with as many disks. A forced recovery goes on without a disk that may have the only record of a job, which is what its flag accepts. | `input_copies = 3`, or a bucket. |
| An image of the first host, with its settings from before the grid grew, starts a second grid. | A grid of one must restart by itself. The image has every byte that such a host has, and names no other host to ask. The others may be down or cut off, so their silence proves nothing. Likewise nothing on a disk of 0.3.0 names its grid. | The others could show it their signed roster, and it could then stop. It would still acknowledge jobs until they reach it. |

A fifth limit of this kind did have a fix, at a price: [snapshots beside a host that was cut off](bugs/snapshots-beside-a-cut-off-host.md).
