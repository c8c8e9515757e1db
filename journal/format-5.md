# Format 5: mending what a logged command does

- **Problem.** Several bugs lay in what the ledger does with a command. A replica that applied an old log in a new way would differ from the others, and would sign other receipts.
- **Decision.** One format gathers them all. Its snapshot has the layout of format 4, and each new rule asks `Ledger::format`.
- **Status.** Current.

| Rule | Before activation |
|---|---|
| [The ledger checks each order's scope and owner](bugs/stranger-deletes-kept-input.md) | Upgraded coordinators close the known hole. |
| [A dataset holds its parents' records](bugs/dataset-unreadable-once-parent-forgotten.md) | It can be read, with an unknown risk. |
| [A parent may be newer than its child's upload](bugs/later-parent-unknown-in-receipt.md) | Such an upload is not closed. |
| [What is older than a cold start is remembered](bugs/deletion-outlives-confirmation.md) | Open. |
| [Datasets and pins count against the ledger's bounds](bugs/dataset-list-freezes-coordinators.md) | The list is cheap, and their number is unbounded. |
| [Lost input has an alert of its own](bugs/lost-dataset-blames-result.md) | Open where the job has a result. |
| [Repeating `--keep-input` overtakes a deletion](bugs/late-delete-undoes-keep-input.md) | Open. |
| Reading a dataset back begins its retention period afresh | It does not. |

## Options

These were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where to check owners | In the ledger, by one match over every kind of order, so that a new kind cannot be forgotten. A refusal leaves no edit, so a stranger overtakes nobody. | In each route: every one has a gap between its reading and the log. |
| How a dataset knows its parents | It keeps its job's record alive. | A copy in each dataset: a new layout, and n²/2 entries for a chain. |
| How a new grid gets the format | Its settings name it. A coordinator logs the migration before it answers any request, and a notary stamps its store at the start. | Activating whenever the ledger is empty: an unused grid of 0.5.0 would lose its old hosts in mid-upgrade. |

So create a grid with the release that its hosts run.

## What was checked

- **An upgrade from 0.5.0 on real processes,** three hosts in turn, with old and new clients submitting. An old coordinator with an empty disk caught up from the new ones' snapshot, one host went back and forward again, and another disk was emptied after activation.
  All 41 jobs had the reference's root, and the first receipt kept its bytes. This was one run by hand.
- **`tests/formats/0.5.0/datasets.tar.gz`** has a log with two commands that format 5 applies otherwise, and its receipts must keep their bytes.
- **Commit 5cd718a9 did not change format 4.** In the ledger it only moved code, and the schemas of Raft's files and messages are those of 0.5.0. It pads the `FORMAT` file with white space, which 0.5.0 skips. In the run above, 0.5.0 opened a folder that this code had written to, and read a padded stamp's number.

## Overflows, and tables that disagree

A panic in the ledger would stop every coordinator at every start. The fuzz target now starts from an empty ledger of each format and from each release's snapshot, and checks [the invariants between tables](../crates/core/ledger/src/invariants.rs) after every command.
`no_extreme_number_or_late_command_breaks_a_ledger_of_any_format` runs it without a fuzzer.

Sizes already saturate, and so end in a refusal for room or quota. Sums of points did not. They come with a finalization, which cannot be refused, so they now wrap explicitly, as release builds always did.

The search found one overflow, in try 189,899: a grant for an output of exabytes, on disks of petabytes. It now saturates (`the_largest_output_on_the_largest_disk_overflows_no_grant`). A notary asks only for what it has proven, so no real log has that. After the fix, 1.5 million tries passed.
Our first seed also panicked, with a job that waited for room in format 2. No leader can log that, since it migrates first, and so the target does the same.
