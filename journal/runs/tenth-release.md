# The checks of 0.10.0

Release 0.10.0 mends bugs, and adds no feature. This page has, for each landing, what independent checks found, what our own fixes caused, what the fixes cost, and what is left. Each bug has [its own file](../bugs/README.md).

## The first landing

It replaces guesses at sheets, samples and input by refusals, stops results from expiring as a side effect, and ends the ways in which one liar stopped a k-mer job. **Nothing that the grid throws away under strain is mended yet,** and no large run was tried.

### What the checks found

All ran the unchanged programs as separate processes, on one busy machine, for 8 to 75 minutes each.

| Check | Of | Bugs | Caused by our fixes | Still open |
|---|---|---|---|---|
| A record of 1,933 jobs under 159 faults, with 27 whole restores and 294 lies | 0.9.0 | 4 | | 0 |
| Clients and connectors | 0.9.0 | 10 | | 0 |
| The operator's tools | 0.9.0 | 4 | | 1 |
| Sheets, secrets, names and keys | The fixes | 10 | 5 | 1 |
| Repeats, cut input and advice | The fixes | 16 | 4 | 4, each in part |
| Liars, and full disks | The fixes | 4 | 1 | 1 |
| Expiry, publishing and withdrawals | The fixes | 5 | 2 | 1, in part |
| [A model of a study](study-model.md), over 10,519 steps | The fixes | 4 | Not traced | 0 |
| The fixes of those bugs | The fixes | 6 | 1 | 3 |

So the checks found 63 bugs, and at least 13 of them came of our own fixes. Every check found something, the last one within ten minutes, so expect more. Nobody has attacked the mends of the last row, nor the second version of [the rule for unproven bytes](../reads-of-unproven-bytes.md).

The rule for [shared reads](../shared-reads.md) and that for [mates](../evidence-of-cuts.md) drew the most bugs. Both read meaning into the names of reads, which is still a guess, if a narrower one.

The search for stalls ran 29 searches of up to 1,000 trials after the scheduler's last change of rule. No job passed its bound. One search [overflowed a product](../bugs/claimed-cores-overflow.md).

A study of four samples of real gzip reads equalled KMC 3.2.1 line for line, on 16 workers of which six lied, with 22 convictions. The reads are ERR127302's from Debian's `r-bioc-shortread`, and the MiSeq and PacBio amplicons of `r-bioc-dada2`.

Of the scripts of earlier releases' mended bugs, 124 held before time ran out, and the rest were not run. Nine failed, or gave no verdict, as they do on 0.9.0. One more could not set up its job, probably since some of its 10,000 files of one read are identical, which is now refused.

Two earlier scripts hold only as adapted copies, which an independent check found as strict. One drew a quality's encoding for each base, which makes a valid Phred+33 file. The other had unequal mates in its own set-up.

### What the fixes cost

0.9.0 and a build from before the last mends ran in turn, on 32 cores that ran nothing else, with the seeds 1001 to 1003. All results were right. The first pair was disturbed by the host.

    assay lab bench local --seed 1001 --json
    assay lab bench commons --legs hostile --seed 1001 --json

| | 0.9.0 | This release | Ratio of the medians |
|---|---|---|---|
| `commons`, s | 260, 252, 252 | 254, 263, 260 | 1.03 |
| The same, over its roofline | 1.28, 1.28, 1.27 | 1.27, 1.32, 1.31 | |
| `local`, 450 Mbases, s | 2.41, 2.59, 2.50 | 3.32, 2.61, 2.83 | 1.14 |
| 2 Gbases of plain reads, s | 8.6, 8.4, 8.3 | 11.4, 9.2, 9.1 | 1.10 |
| The client's CPU for those, s | 9.4, 9.4, 9.5 | 12.1, 10.0, 10.1 | 1.08 |
| The same with gzip, s | 7.8, 6.4, 6.9 | 8.8, 7.0, 7.5 | 1.09 |
| The CPU of `assay reference` on the plain reads, s | 26.0, 26.0, 26.2 | 36.5, 27.0, 27.9 | 1.07 |

`commons` is within the spread of 0.9.0. The rest is probably the sample of each file's reads, though no fix was timed by itself. On a busy machine, a plain file beside its MD5 took up to 1.6 times as long.
The ledger keeps 2.6 kB more for each file, and at most 8 MB for a job. A host with no majority stops serving downloads after 30 s.

### Tests that are looser than before

An independent check read each changed test, and found each old expectation wrong under the new rules, but for [one](../reads-of-unproven-bytes.md#what-it-costs). It found these replacements looser. None has been tightened yet.

- The test of recorded grids accepts the refusal of two sources with as many reads from any format, where only formats before 8 should give it.
- The lab's wait for a settled grid accepts a loss, without knowing that all else has its copies.
- The test of a study that the previous client made no longer publishes it. Two tests of changed URLs do not assert that the first command failed.
- A test of a sample's fields has lost its cases of a date and a unit.

### What is left

- **No fix was tried** for the six losses of backups and restores, the [21 bugs at the limits](../bugs/open-at-the-limits.md), or the other [open bugs](../../tests/known-bugs/README.md#open-bugs). The lesser known issues of memory, resuming and settings have no test in this repository.
- Secrets have a type of their own only for the URLs that a notary has measured. Elsewhere they are cut from messages as text.
- The budget for waste is [asserted only in its own tests](../seeing-the-waste.md#what-is-not-done).
- 0.8.0 still mixes with this release, so the code for that is not deleted.
- Not run: the long torture, the fuzzers, the search for deadlocks, and `cargo deny` for two new dependencies. Several new unit tests were never run without their fixes, where a script showed the same bug on 0.9.0.
