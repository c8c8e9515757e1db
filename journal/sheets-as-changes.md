# Sheets as changes

- **Problem.** An independent check of release 0.9.0 had ordinary sheets give wrong, signed studies in 18 ways, most with exit 0. They had two roots. A file was known by its name as typed, and each bug in that had been
  mended by one more exception. And a sheet was judged against the study as it first was, however long its upload took.
- **Decision.** A sample is the lanes that were asked for, which the ledger records before they are sent. A sheet is one conditional change. Whatever leaves a doubt refuses the row, and names the flag that settles it.
- **Result.** All 18 scripts hold. See [the cost](#cost).
- **Status.** Current: [`ledger/study/sheet`](../crates/core/ledger/src/study/sheet.rs), [`coordinator/studies/sheet`](../crates/nodes/coordinator/src/http/studies/sheet.rs), and the client's
  [`listed`](../crates/nodes/client/src/cli/submit/listed.rs), [`lanes`](../crates/nodes/client/src/cli/submit/lanes.rs) and [`study_sheet`](../crates/nodes/client/src/cli/submit/study_sheet.rs).
  The options below were reasoned about, and only the last of each table was built.

## Which lane is this file?

| Option | Verdict |
|---|---|
| By checksum, and else by name and size | Release 0.9.0. A sequencer gives each run's files the same names, and a subsample of a fixed depth has the same size. |
| Always read it | Right, but a monthly sheet of an archive's URLs would download the whole study each time, and earlier reads could never be archived. |
| Refuse whatever has no checksum to compare | It refuses every server with no `ETag`, and every study that was counted with `--no-checksums`. |
| **By contents if it is at hand, and else by its stated checksum or whole address** | A size only says whether a file is worth reading. A URL with the same `ETag` and size is not read. Any other is imported into an upload that is then given up, since only notaries read URLs. |

An address is the absolute path, or the URL with its query and without what is renewed: user, password and signature. Links among the folders are followed, because `latest/` leads to another run each month.
The ledger gets a hash of the address and the sample's name, and shows it only to the owner. That is no secret from an operator, who could confirm a guess. A secret key would have to outlast tokens and machines, and a client has nowhere to keep one.

Release 0.9.0 recorded only the name as typed. For such a lane, a file that is gone must have exactly that name, and a file of that name with other contents is refused in any folder. The first sheet that finds the file records its address.

## What does a sample lack?

| Option | Verdict |
|---|---|
| Record a lacking sample's files at the sheet's end | A killed command records nothing. |
| Make a version at the start, in which the samples are lacking | Each sheet makes two versions, and the first is signed while nothing is wrong. |
| **Record the files at the start, beside the versions** | They are *unsent* until a job of the study has them. A sheet that passes one over is refused. |

A corrected typo cannot be told from a lane that has yet to arrive, so it is refused too. `--replace` would settle that, but it also drops the earlier lanes of every other sample in the sheet. Hence `--drop-unsent`.
A sheet of which every row is refused records nothing, which spares the flag after a wrong folder or an unmounted disk.

The lanes of each job stay in the ledger, also after its result has expired. [Studies](studies.md#what-a-later-sheet-means) had decided against that, so that expiry could free the ledger. They now count towards the submitter's 32 MiB.

## When is a row too late?

| Option | Verdict |
|---|---|
| If the study's version has changed | Any other sheet fails a day's upload, though they share no sample. |
| If the sample's job or fields differ from those that were read | A later sheet that says "as it is" leaves no trace, and is undone. |
| If the row's revision has changed | Two runs of one command refuse each other, and so do two colleagues' sheets that list the same old samples. |
| **If another wish has been asked for since, unless the sample is as the row wants it** | A wish is a hash of what the row is to become. The last sheet to ask has the last word. |

Repeats are judged by the coordinator, and not in the ledger. The rule has thresholds that a later release may change, and a log must replay as it ran. Nothing is lost by that: [an order](../crates/core/ledger/src/order.rs) is refused if its study has changed since
the coordinator's reading, and the client then asks again.

A deletion of a sample's job is overtaken by any later order about its study. Noting each confirmed job among the ledger's edits would be exact, but one sheet of 5,000 samples would push out all 10,000 that are remembered.

## Cost

- A sheet takes two entries in the log, and not one. Each file takes about 200 bytes of its submitter's room in the ledger.
- Each URL is looked up once more, and one whose `ETag` has changed, or that has none, is downloaded to be compared.
- Keys have changed, so what release 0.9.0 had uploaded for a sheet that never ended is sent again. Until format 9 is active, this release's client takes no sheet for a study.

These are single runs with 3,000 samples of 20,000 bases, on four cores of a very busy machine (a load of about 160 on 32). This release was a development build and 0.9.0 a release build, so they only show that nothing grew out of proportion.

| Seconds | 0.9.0 | Now |
|---|---|---|
| `job submit --samples`, with `--keep-input` | 32 | 51 |
| then `study wait` | 34 | 41 |
| The same sheet again | 0.7 | 1.3 |
| `study delete --with-inputs` | 2.4 | 4.1 |

## Wrong guesses

[An independent model](../tests/known-bugs/study-model) of a study found each of these within minutes.

- **That a job with as many files as were asked for has those files.** One can be overwritten between the check and the upload.
- **That a sample which reads a dataset keeps all its files.** The dataset may be an earlier one, and the rest be sent again.
- **That a job's key ties it to its study for good.** The key goes with the result, and the kept reads stay.
- **That a pool need only cover the newest version.** A killed sheet makes none, so its samples were left out where Ctrl-C had them refuse the pool.
