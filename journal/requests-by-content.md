# A request is known by its parameters and contents

- **Problem.** A repeated command must find its job. The grid compared a fingerprint, and the client the parts, and both say how a request was carried out. So a repeat was refused, or made a second job, after
  [an upgrade](bugs/upgrade-refuses-chained-key.md), [the end of another job](bugs/dataset-job-key-refused.md) or [the sorting of a sheet](bugs/resorted-sheet-counts-again.md). We had [mended one such case](bugs/key-lost-in-upgrade.md) before.
- **Decision.** The fingerprint stays. Where it is refused, the client asks what the key has made, and compares that job's parameters and list of files with its own. A result's file is known by its name, and any other by its SHA-256.
  URLs are known by a hash of their versions, which [the ledger notes](../crates/core/ledger/src/input_versions.rs) in format 6. If the job has no checksums, the files are cut under its draft, and the parts compared.
  Order and stages count only for a pipeline. What cannot be told is refused, so a changed file never gets the old job.
- **Status.** Current: [`client/keys`](../crates/nodes/client/src/keys.rs).

| Option, weighed and not built | Why not |
|---|---|
| Try each earlier release's fingerprint in turn. | One more form for every change, and some cannot be worked out again, such as the size that a dataset had while its job ran. |
| Make the fingerprint of the files' checksums. | Every upload would read its input twice, a pipe cannot be, and all keys in use would lapse. |
| Leave the widths out of the fingerprint. | An open upload could be resumed with widths that its draft cannot have. |
| Find a sample's job by its name. | Names are not unique, and open uploads have none. |

Pipes, open uploads and failed jobs of several files have only the fingerprint. The same command finds them, and one with another order does not.
At first `--keep-input` passed if the dataset was there. But only an opening that the ledger accepts can overtake a deletion that is on its way. So the client opens the job again, by its id.

A sample's key is made from its sheet, so it had to lose the order and the folders itself. Our first thought was paths relative to the sheet, which would have lost the job when only the sheet moved.
Bare names and sizes can be the same for other reads, which then get the key with whole paths.

A job that an earlier release may have read is found [only by its parts](bugs/checksums-overrule-other-parts.md). So a pipeline of 0.5.0 that [cut its dataset otherwise](bugs/dataset-and-files-other-root.md) is refused.
