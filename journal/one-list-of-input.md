# Input is one ordered list

- **Problem.** Files, lists, sheets, pipes, URLs, results and datasets had each been added with a path of their own. Independent checks put two in one command, and got wrong answers: [another order](bugs/dataset-read-out-of-order.md),
  [other cuts](bugs/dataset-and-files-other-root.md), [dropped files](bugs/list-beside-result-drops-files.md) and [a file in two samples](bugs/sheet-url-in-two-samples.md). Our tests had tried each by itself.
- **Decision.** A command's names become one list. Lists are spelled out first, and each remaining name is replaced once by its files. One function then decides who reads them. A dataset leaves the list only where neither order nor cuts can matter.
- **Status.** Current: [`client/cli/given`](../crates/nodes/client/src/cli/given.rs) and [`client/input`](../crates/nodes/client/src/input.rs).

## A pipeline on a dataset and more files

| Option | Outcome |
|---|---|
| Refuse it. | Built first, and kept in the grid for older clients. By itself it breaks a promise, and makes unreadable every dataset that 0.5.0 had kept of such a job. |
| Keep the order, and cut only the dataset's last part again. | Weighed. It serves `DATASET FILES`, but after one file in front every cut moves. The ledger also demands all of a dataset's parts, so it needs a new format. |
| Have every file end a part. | Weighed. All ways of naming would agree, but pipelines' roots would change, and small files would no longer share parts. |
| Have the notaries cut it again. | Weighed. The part at a seam holds records of a local file too, which only the client has. It would serve a dataset beside URLs, which is now refused, as files beside URLs are. |
| **Stream it through the client, and cut it again.** | Built. A part holds whole, unpacked records, so the parts end to end are a file that cuts as the originals did. It shares its code with `job:ID` beside files. |

The price is a download and an upload of the dataset, and its room a second time. The new job does not include the dataset, so either can be deleted first. K-mer jobs, and a dataset alone, pay nothing.
Reading parts back takes an upload's capability, which only the owner and the operator get. A result's would not do, since every reader may have that.
A dataset with samples is still read only alone. Its parts do not say where a sample's files end.

## The search

[The seeded test](../crates/nodes/assay/tests/cluster/input/naming/seeded.rs) names random files in random ways and orders, and runs each command twice under one key. Its seed fails in all three parts on the earlier code.
Forty further seeds, which are 1,120 commands, found nothing.

## The guards of 0.4.0

We compared every message of 0.4.0's client and cutter with today's, and read each line that was removed from the modules that name and submit input.

| 0.4.0 | 0.5.0 | Now |
|---|---|---|
| Verified a result before reading it. | [Parsed it first](bugs/damaged-copy-streamed-as-input.md). | Its notary verifies it first. |
| Expanded a list once. | Twice. | Once. |
| Refused a source's pipe that brought no reads. | Applied that to URLs of unknown size too, but to the wrong places of the list. Seen by reading, and not tested. | Each file by its own place. |
| Refused results beside URLs. | Has the notaries read both. | As 0.5.0, in the seeded test. |

Its other refusals were all still there, but many had no test. Most of those have [one](../crates/nodes/assay/tests/cluster/input/naming/refusals.rs) now.

## The same reads in two files

One file under two names is [refused](bugs/repeats-unseen-without-checksums.md). Two distinct files are another matter:

| Option | Why not |
|---|---|
| Refuse files with equal bytes. | A pipeline's samples, or the files of one result, may well be equal. They draw a warning. |
| Compare the unpacked reads. | Built [for local files that are packed in different ways](bugs/copy-hidden-by-its-name.md). It finds no copy that was sorted, trimmed or joined to another. |
| Look for reads that two files share. | Amplicons and PCR duplicates are equal reads that must count. |

A copy and a second run that gave the same reads are the same bytes, so no reader can be right about both. The job counts exactly the files on its receipt.
A sheet's k-mer jobs are compared with each other only by paths and URLs, since one is acknowledged before the next is read.
