# "All its copies" and "counted" are said only of what was seen

- **Problem.** A notary [watched another disk than its store's](bugs/linked-store-is-not-watched.md). The text, [the JSON](bugs/json-says-settled-while-data-is-lost.md) and [a study's status](bugs/lost-sample-still-counted.md) each judged a loss in their own way.
- **Decision.** The probe covers the store's disk. A notary claims all its copies only while it is ready and knows of no loss, and the text, the JSON and the gauge repeat that. A study's status goes by the same alerts as a job's.
- **Status.** Current: [`store/disk_probe`](../crates/infra/store/src/disk_probe.rs), [`store/twins`](../crates/infra/store/src/twins.rs).

| Option | Why not |
|---|---|
| Move the probe's file into the store | The notary's own folder would go unwatched, and backups and restores would meet a new file. The store's probe has no name. |
| A new file for each probe | Each would wait for the file system's journal, so a linked store would look slower than its peers. |
| Withdraw on the errors that garbage collection meets | A hung disk gives none. |
| New gauges for the store's disk | Operators' present alerts would stay blind. The old gauges show the fuller disk instead. |

These were argued, and not built. One guess was wrong: that the store's path would show a link. It is resolved at the start, so the probe compares it with the notary's folder instead.

On a busy machine, both jobs of a grid of two sites ended within 13 s of the script's start while a linked store hung. Before, neither had after two minutes.

## Mending from a twin

[A published result that has lost a file](bugs/lost-published-sample-blocks-backups.md) can be neither deleted nor backed up. Letting `end-backup` accept a known loss would leave the citation dead, and pointing a signed version at another job would change it.
But a job that is run again has the same listing, and the ledger already tells each notary every result's listing. So repair copies a lost file from such a *twin*, with no new message.
The files are the same only if the work was divided alike, so the status prints the widths to give.
