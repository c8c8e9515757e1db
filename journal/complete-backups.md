# A backup is complete when its files have been counted

- **Problem.** A backup was called complete once every host had been saved, and each host was saved once it seemed to hold its share. Independent checks got past that six times: with [an old disk](bugs/backup-of-a-restored-store.md),
  [a plain copy](bugs/backup-of-a-cold-restored-store.md), [a silent notary](bugs/restored-beside-a-silent-notary.md), [replaced disks](bugs/backup-outlasts-two-stores.md), [full ones](bugs/full-hosts-restored-in-one-backup.md) and
  [replaced stand-ins](bugs/stand-ins-replaced-in-one-backup.md). Each fix added a condition on a disk's history. All of them argued about which host *would* have a file.
- **Decision.** `backup-host` hashes the bytes that it writes, and tells every coordinator which of the needed objects its file has. `end-backup` adds those up. Neither asks who owns an object.
- **Status.** Current: [`store/backup_needs`](../crates/infra/store/src/backup_needs.rs), [`protocol/backup`](../crates/core/protocol/src/backup.rs), [`coordinator/backup/contents`](../crates/nodes/coordinator/src/backup/contents.rs).

The sizes below are arithmetic, for 10 million objects and 48 notaries. No such backup was run, and only the last option was built.

| Option | Why not |
|---|---|
| Refuse every disk that is newer than the backup, once a host is saved without its share | A seventh condition of the same kind. |
| Each host fetches into its file all that it owns and lacks | A full disk's file would not fit that disk. Hosts with different settings disagree on the owners. |
| Send the names of what was saved | 32 bytes for each copy, about 1 GB. And a coordinator would have to read the listings, though it sees no job's data. |
| A bit for each object and host, in the ledger | 60 MB in the log and in every snapshot. It would need format 8, and the backup that matters most is the one before an activation. |
| One bit for each object in the ledger, shared by all hosts | 1.25 MB, but a host's second file could not take back what only its first had. |
| **A bit for each object and host, beside each coordinator's ledger** | Chosen. 1.25 MB a host, in any format. |

## What went, and what stayed

The mark `CATCHING-UP` went, with the disk's age, the wait for a running notary, the wait for silent ones, and the second reading of the share: a host's disk is now read once.

Some checks stay, since they guard what is not counted. A disk that began empty is still not saved until it has its share, or the backup would have fewer copies than the grid. A store that goes away or is migrated while it is read is still
refused, since its stamp and its records of finalization are in no listing. A bucket's checks stay, since the operator's own copy cannot be counted.

An independent check of this design found three gaps, none of them in the sum itself: [only the client asked for it](bugs/old-client-ends-unchecked-backup.md), [it left out open uploads](bugs/complete-backup-lacks-open-upload.md), and
[it could include a file whose save had failed](bugs/deleted-file-still-counts.md).

## Costs and limits

- Every coordinator must answer each `backup-host`, and run 0.9.0. Before, one that died after its host was saved held up nothing.
- A loss now shows at `end-backup`, and not at the first host that owns the object.
- "Complete" means one good copy of everything.
- A coordinator whose disk is replaced no longer says what its copy of the ledger needs. The others' copies differ from it only by the jobs that began or ended in the seconds of `begin-backup`.
