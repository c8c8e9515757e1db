# Mending 0.5.0

- **Question.** Independent checks found 70 bugs in 0.5.0, of which 29 lost data or answered wrongly. What is mended, and what did the mending break?
- **Answer.** The scripts of those 29 now hold, and so do those of the crashes, but for one that gives no verdict. Most stalls and false grants are [open](../../tests/known-bugs/README.md#open-bugs). Seven more checks found 42 further bugs, many of them in the fixes.

## The independent checks

| Part | Code | Finds | Left open |
|---|---|---|---|
| The core, with a record of 555 jobs under 262 faults and procedures, 8 whole restores among them | Before the fixes | 3 | 1 |
| Clients and connectors, with SeaweedFS, TLS, proxies and the examples | Before | 6 | |
| The operator's tools, with read errors and power cuts | Before | 7 | |
| The fixes to the store and the ledger | First fixes | 5 | 1 is kept as a cost |
| The fixes to input, imports and parsers | First fixes | 13 | 2 are kept as costs |
| The fixes to the scheduler and workers' folders | First fixes | 3 | |
| The fixes to those fixes | cd201d26 | 5 | 3 |

The costs are these. A deletion by plain HTTP needs `Assay-Edit` even after `cluster confirm`. Some good Phred+33 files need `--quality-offset`. An import that is resumed after the upgrade fetches everything again, since the records of 0.5.0 may describe cut files.

Every attack on fixes found bugs in them. Two fixes of ours undid each other within an hour: [one guarded a deletion, and the next added a way around it](../bugs/full-disk-empties-mounted-scratch.md). A new option brought three wrong answers where it met datasets, BAM and older hosts.
The fixes for the last check's finds have had no attack, and that check only read the later changes to workers' folders and imports. Only one of the record's eight runs was clean as printed; the others flagged its own harness, or full disks.

An eighth check read every change to a test. It found two that were weaker, three new ones that raced, and five scripts that would have taken a wrong root for their stall. All are mended but one: property tests keep their fixed seed, so that CI cannot fail by chance.
Those mends have had no second check.

## Our own runs

Most ran side by side on 32 cores, at a load of 30 to 100.

| Run | Result |
|---|---|
| The 75 scripts, before the fixes | 67 showed, 6 held, and 2 gave no verdict. |
| The 59 of them that should be mended or are lesser, once, on cd201d26 | 56 held. `fetched-pieces-outlive-job` is open. `sleeping-pc-crashes-leader` gives no verdict. One lacked numpy there, and held in another run. The imports' and the client's had held five times each. |
| The 135 scripts of earlier bugs, on cd201d26 | 128 held. The other seven need an adapted copy or another build, as they did on 0.5.0. |
| The notary's tests, three suites at once on three cores | 50 of 50. |
| `full-store-downloads-again`, plain and with its failure forced | 50 of 50 each. |
| The swarm of 1,000 with liars, churn and a failover | 10 of 10. The simulator forces its old failure, also under a new leader. |
| Twelve crates' unit and property tests, from three other seeds | All passed. |
| Six minutes of the search for stalls | None in 41 searches. |

Of the fifteen tests that a review took for the next to fail by chance, six have lost that cause: three ran a script that was just written, two shared the notary's harness, and one timed in whole seconds.
The others have limits in seconds or counts, which we have not changed. None of them failed in these runs.

[The record that preceded this work](fifth-release.md#on-the-last-code) left four scenarios unclean. One was [a confirmation's wait](../bugs/confirmation-waits-on-dropped-connections.md), which is mended, though [a write can still wait so](../bugs/write-waits-on-dropped-connections.md).
Its checker traced three to its own harness. That harness was not kept, so its mends cannot be checked again.

**Not done:** overflow checks in release builds; the torture's seed 9601, and any long torture; libFuzzer; a review of the cost of the profile's and the short receipt's routes; any benchmark of what the fixes cost.

## Leads

[The worst](../../tests/known-bugs/README.md#suspected-and-without-a-test) are with the known bugs. These were read, or seen once.

- **Restores.** A missing `INCARNATION` still means the original one. A revoked invitation may work for a moment after a restore. `restore --this-host` sets the list of revocations aside. `restore` does not check a backup's ledger.
- **Disks.** A read error in a coordinator's log may keep it down. An unreadable folder may keep an emptied peer unready. A notary's disk seems endless if `statfs` fails at its start. Any object named `GRID-…` makes an unclaimed bucket another grid's.
- **Backups.** `begin-backup` waits while the leader's disk is full. A drain that shrinks the store leaves a job waiting, with a false cause.
- **Input.** A sheet is compared with its dataset only by names. Two spellings of one URL pass in two samples. A password can still be echoed if a URL is malformed in two ways. Far too small an `--input-size` is refused only after the upload. A stream that an import sets aside is charged to nobody.
- **Python.** `Path("./@x.fq")` is read as a list. An export can be told to overwrite its own result's file.
- **Pages and messages.** A suspended worker's page offers a form that does nothing. The dashboard does not mark a lost dataset. `worker start` says that a worker with a linked `shelf` runs. A Rust kernel named `log` builds an invalid module.
