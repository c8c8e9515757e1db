# The ledger knows which inputs an older release may have read

- **Problem.** Release 0.5.0 read some files wrongly, and nothing recorded who had read a job's. Believing equal versions [gave the wrong job](bugs/old-key-finds-wrong-import.md). Doubting equal checksums [lost the right one](bugs/comments-make-second-job.md).
- **Decision.** Format 6 has a set of doubted ids: all uploads, jobs and datasets that exist at its activation, each upload that a client of 0.5.0 takes up later, and whatever includes a doubted dataset.
  Only their repeats read the input again, and [only equal parts](bugs/checksums-overrule-other-parts.md) find them. URLs go into a second upload, whose parts are compared with the job's and then given up.
- **Status.** Current: [`ledger/older_readers`](../crates/core/ledger/src/older_readers.rs), `client/keys/older_reader`.

| Option, weighed and not built | Why not |
|---|---|
| Refuse every doubted job on URLs. | Formats 4 and 5 leave no trace of when they changed. So each sheet of 0.6.0 would lose its jobs too, and nearly all are right. |
| Doubt only URLs that are named like FASTA. | Formats are told by content, and 0.5.0 also took Phred+64 and some cut files. |
| Raise the k-mer program's version. | No kernel has changed, and older workers would get no tasks. |
| Put the reader into the fingerprint. | It says nothing once the order of the files differs, and nothing of a dataset. |
| Go by the time of activation alone. | Clients upgrade when they please. |

A client is known by its `User-Agent`. One that lies there misleads only its own keys.
