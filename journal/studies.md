# Studies

- **Problem.** An independent check ran a metagenomics study as a new user would. A sheet of 300 samples became 300 unrelated jobs. Nothing signed said which job was which sample, one truncated file stopped the sheet,
  a later sheet needed every earlier file, and another k took a shell loop.
- **Decision.** A study is a list in the ledger, from samples' names to ordinary jobs, which only grows. The grid signs each version of it. It owns no bytes.
- **Result.** Every step takes under 0.4 s with 3 samples. With 3,000, the slowest is submitting and counting them, which fell from 197 s to between 71 and 80 s.
- **Status.** Current: [`ledger/study`](../crates/core/ledger/src/study.rs), [`api/study`](../crates/infra/api/src/study.rs), [`submit/samples`](../crates/nodes/client/src/cli/submit/samples.rs) and
  [`submit/lanes`](../crates/nodes/client/src/cli/submit/lanes.rs). The options in the first four tables were reasoned about, and only the last of each was built.
  [Sheets as changes](sheets-as-changes.md) has replaced the matching of files by name, and the single entry at a sheet's end.

## What a study is

| Option | Verdict |
|---|---|
| One job, with a result for each sample | One bad sample fails all, and a job cannot grow. |
| A prefix of jobs' names | No new state. But it has no fields, cannot list what it lacks, and has no version to publish. |
| A manifest in the store, with only its hash in the ledger | The ledger must know the jobs anyway, to keep and to serve those that are published. |
| **A list of jobs in the ledger** | Quotas, room, expiry, repair and backups go on reading [one table](datasets.md). A record counts for 256 bytes and its fields, and a submitter may have 32 MiB. |

So a study's samples expire as any job does. Otherwise a submitter could switch the operator's retention period off by naming a sheet. A sample that is deleted or expires makes a new version that lacks it, so the newest can always be fetched.

A study's id is drawn like a job's. That lets it share the coordinators' [list of what was withdrawn](revocations.md), which no restore takes back.

## When a version is made

A version must have one content for ever, since it is signed and cited.

| Option | Verdict |
|---|---|
| Whenever a job ends | Always signable, but the first sheet of 3,000 samples ends at version 3,001, and a search in between silently covers only some. |
| At a sheet's start, to be filled in | A client that is killed leaves a version that can never be signed. |
| **At a sheet's end, and signed once its jobs have ended** | One entry in the log. A client that is killed has changed nothing, and the same command finds its jobs by their keys. One that is interrupted lists the rest as lacking. |

The price is that a study shows no sample while its first sheet is being uploaded, and that one stuck job holds up its version's signature until it is cancelled.

Each change names the job that it replaces. Without that, two lanes that were added at once would each be based on the same version, and one would be lost.
A restore can give a version's number to other contents, so what is cited is the manifest's checksum. The signed reasons for a lacking sample are three fixed sentences, since the client's own error names local folders.

## What a later sheet means

| Option | Verdict |
|---|---|
| It replaces the sample | A sheet with only the new lane would drop the old one in silence. |
| It must list every file | Then the earlier reads can never be archived. |
| **It adds** | Files are matched by SHA-256, and then by name. A lane is counted with the kept dataset, or else the earlier files are asked for. |

A file with a known name and other contents is ambiguous, because a sequencer gives each run's files the same names. At the same path it is taken for a correction, with a warning. At another it is refused, and `--replace` settles it.

Once a sample's result and kept reads are both gone, the ledger has only its first file's name, so nothing can tell a whole sheet from a further lane. At first such a sheet was counted with a warning, which gave a signed count of one lane.
Now the sample is refused until `--replace` is given. To keep every list of files for ever would have spared that flag, but expiry could then never free the ledger.

A checksum that a later sheet gives to a counted file is compared if that file is at hand, in the reading that recognises it. A URL is not downloaded again for that, and the client says so.

## Publishing

| Option | Verdict |
|---|---|
| Publish each sample's job | 3,000 entries in the log and on the public page, and a study that is half published after a failure. |
| Move one public version forward | A citation of the earlier one would rot. |
| **A set of public versions, whose jobs count as published** | Every route for a published result serves a sample unchanged. |

The coordinators' list counts publications, and does not say of which version. So a restored ledger that is behind that count hides the study: its version may be the one that was withdrawn before another was published.

## Time

These are single runs of a development build. The client, three coordinators, one notary and three workers shared four cores of a very busy machine (a load of 60 to 135 on 32), with their files in memory.
Each sample is 20,000 bases, so that only the overhead shows. Python runs the same program, and differs by the noise.

| Seconds | 3 samples | In Python | 3,000, at first | 3,000 | In Python |
|---|---|---|---|---|---|
| `job submit --samples` | 0.22 | 0.11 | 197 | 26 | 34 |
| then `study wait` | 0.19 | 0.20 | 0.15 | 45 | 44 |
| The same sheet again | 0.05 | 0.06 | 1.4 | 0.9 | 0.9 |
| `study status` | 0.04 | 0.03 | 0.07 | 0.09 | 0.07 |
| `study fetch` | 0.06 | 0.05 | 18 | 6.6 | 21, before its fix |
| `result verify` | 0.03 | 0.02 | 4.2 | 5.0 | 4.0 |
| The pooled count | 0.29 | 0.25 | 5.5 | 6.9 | 7.9 |
| Another k, with its wait | 0.37 | 0.28 | 119 | 74 | 83 |
| `study publish` | 0.05 | 0.03 | 0.11 | 0.75 | 0.13, before it read receipts |
| `study delete --with-inputs` | 0.06 | 0.03 | 3.1 | 2.7 | 3.1 |

- **Samples were submitted one after another,** at 65 ms each, nearly all of it in round trips. Now 16 of up to 8 MiB go at once. A larger one still goes alone, since it fills the link and takes memory.
- **The search for repeated files was quadratic:** each sample indexed all earlier ones again. The two changes were measured only together, and the client's CPU fell from 35 s to between 13 and 17 s.
- **A fetch started 32 threads for each sample,** to sync its few files. With one for each file, its CPU fell from 18 s to 7 s.
- **`publish` reads every receipt,** to warn of those from before format 8, which have local folders.
- **A job could read 1,024 datasets,** so 3,000 samples could not be pooled. From format 8 it is 16,384.
- **What is left** is the grid's own cost for a job, about 24 ms on these cores.

## Wrong guesses

An independent check found the first three, each as a count that was signed and not what its user meant.

- **That a sample whose newest version is gone could build on the one before.** That brought back reads which had been replaced, and lost a lane. Now it has only what the sheet lists, and the client says so.
- **That a sample which is being counted again need not be searched for repeats.** It keeps its dataset, so a sheet that corrected two swapped files gave both samples both.
- **That a name and a size identify a file** that has no checksum. Two runs' files can share both.
- **That a sample's name need only pass over the jobs that its study has replaced.** A command that was overtaken leaves a job of the same name that never entered the study, and so does release 0.8.0.
  Such a job is still not deleted with the study, and its dataset keeps those that it includes.
