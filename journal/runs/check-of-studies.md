# An independent check of studies, sheets and trimming

Somebody who wrote none of this read it, followed the guide, and ran it on local grids of real processes. Expected roots came from `assay reference` of release 0.8.0.

## What it found

| Fault | Now |
|---|---|
| A sheet that corrected a swap gave both samples both files | Refused |
| Once a sample's result and reads were gone, its next sheet built on an earlier version. That lost a lane, or brought replaced reads back | It has only the sheet's files, with a warning |
| A lane was dropped or passed over: a namesake with no checksum, a mistyped folder, a URL that had changed, a second recount | Refused, counted, or warned of |
| A field, such as a donor's name, could not be taken back before publishing | An empty cell removes it |
| Another user's study called `april@1` was taken for that version of `april` | No such name is allowed |
| `job unpublish` called a sample private that its study still showed | It says that the sample is still public |
| [A sheet was left out of its study after a coordinator's restart](../bugs/restarted-coordinator-seems-old.md) | Mended |
| [A worker kept its owner's line full while two notaries were down](../bugs/governor-with-one-server.md) | Mended |
| A DOI among a sample's fields was dropped as a path | Kept |
| The refusal of a swap advised `--allow-repeats`, which would have mixed the samples | It advises `--replace` |
| A changed URL of a sample with one lane was announced as its new file, and then refused | Counted |
| A fetch did not complete a folder that was fetched with `--only` | It downloads the files that are missing |
| A sample's name with a `"` was not quoted in TSV | Quoted |

Reading found all but the restart, which only the run with faults showed. Most were in the rules for a later sheet, where keeping, replacing and expiry meet.

## What held

| Subject | Trial |
|---|---|
| Trimming | A model written from the manual alone, on 24,000 reads made to lie on the rules' edges. FASTQ, wrapped FASTA, BAM, archives, pipes, imports, sources, datasets, a resumed upload and masking gave its root. Other flags were refused for a key, a dataset and a merge, and so was a grid with a host of 0.8.0. |
| Checksums | 16 kinds of file, on disk and by URL, each with a right and a wrong MD5 |
| Plain witnesses | Five jobs of 150 Mbases on a link that was above the threshold. With no audits, seals convicted both liars. |
| Look-ups | 118,000 counts in results of 0 to 25 Mbases, at k of 11 and 31, against the exported k-mers. Of 77 changed replies, 76 were refused, and one that proved too few buckets led to the right answer. |
| The matrix | Text against each sample's own count, and Matrix Market in SciPy against the text |
| The public page and Python | 150 samples, with markup in names and fields. Chromium's table equalled the command's, also with a notary killed. Python's three ways to search agreed. |
| A fetched study | 12 ways to tamper with its folder. None passed as the study. |
| Faults | Three clients added lanes to one study, while clients, leaders and notaries were killed or paused. The last four runs had 259 sheets and 52 faults: no signed version changed, each root was that of its files, and no added lane was lost. |
| Later sheets | After the mends, 320 random sheets with deletions between them, against a model |
| Privacy | Later versions, another user's token, and a whole restore after seven kinds of change to what was published |
| A proxy | Jobs ended with the right root while it was killed three times, was frozen for 25 s, and a host was cut off. |

Letting probes rest changed the governor's modelled test, and weakened none of its limits or seeds.

## Left as it is

- A lane whose command was killed or refused leaves a job and a dataset outside the study. `study delete --with-inputs` then names a dataset that must be deleted first.
- A sheet's checksum is not compared for a file that its sample has already. Of an MD5 and a SHA-256 for one file, only the MD5 is compared.

It did not try the dashboard, thousands of samples, a real bucket or archive, or any system but Linux.
