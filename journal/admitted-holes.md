# The holes that the threat model admits, judged

- **Problem.** [The threat model](../docs/threat-model.md) lists what attackers can still do. Admitting a hole does not mend it, so each was judged again, by reading.
- **Rule.** A hole is serious if somebody whom the grid does not trust can lose confirmed data, have a wrong result finalized, or act after the operator has shut them out.
- **Status.** The arguments hold. [A later table](admitted-faults.md) has the present verdicts.

| Hole | Verdict | Why |
|---|---|---|
| A stolen server or disk can forge anything. A release key with the download site runs code on PCs that allow updates. | No bug | These are what the grid trusts. The brief has servers crash, and only workers lie. |
| A break-in outlasts a rotation, through invitations, former keys, and nodes that have not heard of it. | No fix is possible | A node that reaches only the thief cannot tell him from the grid. The thief's invitations look like any other, and the runbook revokes them. |
| A restore revives revoked tokens, and forgets suspensions. | **Serious, and [mended](revocations.md)** | It stays if every coordinator's disk is lost. |
| Another user of a PC reads the worker's token in an open folder on Windows, or takes a stopped worker's port. | [Mended](bugs/token-in-open-folder.md); no fix for the port | Any user may bind a free port, and a stopped program cannot defend it. The old token is worthless by then. |
| Seven tokens keep restarting others' slow seals. | Open, not serious | The operator issued all seven, and revoking one ends it. It only delays. Its test is expected to fail. |
| A submitter fills the store or the ledger, or holds cores and memory. | Open, in part mended | Nothing acknowledged is lost, and `token revoke --cancel-jobs` ends it. Datasets [now count](bugs/dataset-list-freezes-coordinators.md) against the ledger's bounds. So do [records of parents](bugs/parents-fill-ledger.md). [Transfers end](bugs/transfers-drip-for-ever.md). [Claims still escape a quota](bugs/claims-escape-quota.md), and that test is expected to fail. |
| Floods from 20 to 768 addresses keep others out. | No fix is possible here | A server cannot tell many strangers from one with many addresses before their handshakes. Service returns with the flood's end. |
| Any token reads every job. Imports' hosts and paths are public. | No bug | No secrecy is promised: every volunteer sees input. Old receipts with a query cannot change, and cannot be published. |
| `/metrics` is open on its host. | [Mended](bugs/proxy-opens-metrics.md) | A proxy there opened it to all. |
| A convicted worker fetches for 15 minutes more. | [Open](bugs/suspended-worker-fetches-on.md), not serious | It gets only what it had been told to read. Its test is expected to fail. |
| A mistyped name finds another job, for reading. Accounts' names can be look-alikes. | No bug | The reply names the job. Whatever changes a job takes its owner's name for it, or eight digits. |
| A hostile account spends its partners' caps for passing pieces through. | [Mended](caps-follow-assignments.md) | Only the reader pays. |
| Most of a stage's accounts can set its credit. | Open, not serious | Two accounts can be most of a small stage's. No result depends on credit. Its test is expected to fail. |

## A receipt's file names, sums and parents are the submitter's word

No fix is possible for a submitter who lies.

- **The grid never sees the files.** It gets packed reads. We submitted two files with other names, headers, sizes and sums, and both had the same `input_root`. So no check at the grid can tell a true claim from a false one.
  Uploading the files themselves would prove the sums, at several times the upload, and still not the names.
- **Where bytes came from is not in them.** A result that is fetched, sorted and uploaded again is any other file. Matching hashes would find only a submitter who has no reason to hide.
- **A false parent can only add risk,** since its root and its proof come from the ledger.

So a receipt vouches for the result of the parts under `input_root`, and `assay result verify` says that the rest is the submitter's. Whoever has the files can check the result with `assay reference`.

## The end of a snapshot's log

After a cold start from snapshots, the log's last entry is applied, although the lost history may have dropped it. No fix is possible: the disks are byte for byte those of a grid that lost power just after it acknowledged that entry.
Dropping it would break the promise that an acknowledged order holds.
