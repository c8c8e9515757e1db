# Datasets

- **Problem.** Stored bytes had no owner, size or lifetime apart from a job's. An upload lived in ten tables, and its work in a hidden job whose fields were moved into another at the close. An input could not outlive its job, so no job could be failed for want of room without destroying it.
- **Decision.** One table of datasets. Each has an owner, a size, a load, an age and a grant, and is an open upload, a closed input, a running job's outputs, or a result. Quotas, room, expiry and what the notaries keep all read that table.
- **Status.** Current: [`ledger/dataset`](../crates/core/ledger/src/dataset.rs) and [`ledger/kept_input`](../crates/core/ledger/src/kept_input.rs).

| Choice | Why, and what else was considered |
|---|---|
| A dataset is stored under the id of the job that made it. | The store's keys stay as they are, so no file is moved at the upgrade. Keys by content would let equal parts be shared, but need counts of references that a restore can make wrong. |
| Its name is a hash of that id and of its list of parts. | A restore can open an upload again. With the id as its name, `dataset:ID` could then stand for other reads, in silence. |
| An input of datasets and more files includes those datasets, and copies nothing. | Next month's reads cost only their own room. The price is that an included dataset cannot be deleted first. Hiding its name and keeping its bytes was considered, and would leave users with a quota that they cannot account for. |
| A new job tallies the parts again, under its own key. | Keeping tallies would keep a key alive across jobs. It costs the notaries what the upload's tallying did. |
| Only its owner, or an operator, can read a dataset. | Anybody else could pin it against its owner's quota. |
| A job that reads datasets does not begin during its upload. | Most of its input is there already. |
| A pipeline reads a dataset only if it cuts its input in the same way. | A kernel can see where a part ends. So beside other input its records are [cut again](one-list-of-input.md). |

## The upgrade

Our encoding is positional, and format 3 had put its new tables inside the variant that names the format, so that the ledger was grouped by release. Format 4 is grouped by meaning. [One file](../crates/core/ledger/src/format/snapshot.rs) has the earlier layouts, and turns them into today's when a snapshot is read.

There is no second state machine. The rest of an old log is applied to the new tables: with no disk measured, every grant succeeds. Two replicas may have their snapshots at different places in that log, so the migration works out again all that a replay would have recorded and a snapshot would not.

The recorded grid of 0.4.0 was killed with a result, a running job, an open upload whose mappers had begun, and a job that began so and was finalized in the part of the log after the snapshot.
