# Each published version has its own citation

- **Problem.** [One page served all of a study's versions](bugs/later-version-changes-citation.md), so a later one changed how an earlier one was cited.
- **Decision.** Format 9 keeps a page for each version, with its date, until the study is deleted. A new version takes what is left out from the nearest earlier one, [but no withdrawn description](bugs/withdrawn-description-returns.md), and the command prints the outcome. A title, authors, licence or DOI that was once public changes only with `--correct`.
- **Status.** Current: [`ledger/study/publication`](../crates/core/ledger/src/study/publication.rs).

| Option | Why not |
|---|---|
| No change at all | A misspelt author would stay for ever, and a DOI is often registered only once the page has its address. |
| Free changes to the named version | `study publish NAME --title ...` after adding samples looks like publishing the new version, and would rename the cited one. |
| Sign the citation with the samples | A version's checksum would then depend on whether it is published, and 0.9.0's would change. |

These were argued, and not built. The coordinator makes the check, and the ledger needs no new command: it refuses any order about a study that has changed since its sender looked.
The versions that 0.9.0 published all start with the one page that they shared.
