# A model of a study

An independent check drove real grids with random histories, and held every signed version to a model that shares no code with the product.
It failed 0.9.0 within 19 steps on each of 24 seeds. The rewritten code held for 10,519 steps on new seeds, once the faults below were mended.

    ASSAY=target/debug/assay tests/known-bugs/study-model --seed 7 --steps 500 --verbose

## Method

[The model](../../tests/known-bugs/study_rules.py) has about 70 lines. It says what a row may make of a sample, when the row must be refused, and when it must not be.
[The driver](../../tests/known-bugs/study-model) has two studies of four samples, on one coordinator, one notary and two workers, with a web archive on loopback.

- **Files** are plain, gzip, tar or damaged, on disk or at URLs. Most share their name and size. They move, vanish, change and repeat, also under a paused client.
- **A relay pauses up to two clients** at a drawn request, or loses its reply. Other commands follow, and then the client is resumed, interrupted or killed.
- **A sample's reads are told from its k-mer counts,** which Python computes too. Receipts and file names are not believed.
- **After each step** every new version must be one that the model allows, and an earlier one must be unchanged. An exit code of 0 means that every row took effect. A plainly valid row must take effect, whatever its neighbours do.
- Where timing leaves a choice, all outcomes are kept until the grid rules them out. So a seed's history can vary, and its verdict should not.

The model was first written from the intended rules. Its author then read the code, and changed the model where the code refuses more than those said, or where they left a choice. For instance, a changed file is unsent too,
one upload cannot mix paths and URLs, and a sheet that replaces does not read a URL to recognise it. The choices for overlapping commands make up much of the driver.

## Numbers

| | |
|---|---|
| The last run | 21 new seeds, 10,519 steps, 5,962 signed versions, no violation |
| Sheets | 6,646, of which 3,228 exited with 0. Of 11,907 rows, 5,044 had to pass |
| Paused clients | 751 resumed, 269 interrupted, 249 killed |
| Other steps | 757 removals; deletions of 545 results, 223 datasets and 146 studies; 343 cancellations; 454 pools, of which 56 were counted; 74 expiries; 50 restarts of the coordinator. Some found nothing to act on |
| Earlier runs on the mended code | 12,019 steps held. Of 11 further seeds, two gave a false alarm of the model's, which was corrected, and two lost a client to a hang-up from the shell |
| 0.9.0 | 15 seeds signed or accepted what they should not have, and 9 refused something valid |
| CI | Seed 1, 150 steps: 43 s on two busy cores. It held 20 times of 20, all at once on four cores. 0.9.0 fails at step 4 |

**Against KMC 3.2.1.** The three gzip files of Debian's `bowtie2-examples`, whose reads are simulated from phage lambda, were cut into 11 lanes of three samples. The study grew over four versions, with archived lanes and a replacement,
on 16 workers of which six lied. Each sample of each version, a second study at k = 21, and the pool of 374,381 k-mers equalled `kmc_dump` line for line. The 13 jobs had 9 convictions.

**By hand.** Fifteen studies that 0.9.0 had stored kept their samples through an upgrade, and each later sheet gave the reads that it should, or was refused. Sixty pairs of sheets that sent their last requests at once, to three coordinators, signed no file twice and lost no lane.

## What it found

| Fault | Now |
|---|---|
| A counted lane that was overwritten between a sheet's check and its upload took that lane's place, with exit 0 | Refused |
| A pool left out a new sample whose sheet had been killed, with exit 0 | Refused. `study wait` only warns |
| If kept reads covered only some lanes, the others were refused as repeats of themselves | Counted |
| `study delete --with-inputs` left the reads of a sheet that never finished, once that job's result was gone | Deleted |

These remain:

- A client that is stopped for several seconds in the middle of a request can say on waking that the grid is unavailable, and fail. The model excuses that.
- A sheet that fails as a whole, or is stopped during its check, records nothing. So a later sheet need not list its lanes.
- A signed `md5` or `sha256` field has the checksums of one sheet, which may be only some of the sample's lanes.
- A known file that is listed with a new mate adds that mate as a lane, and the earlier mate stays.
- A sample with lanes both on disk and at URLs cannot be counted again unless its reads are kept.

## What it does not cover

- The model has no mates, MD5s, lists, buckets, pipes, quality options, publishing, copies of studies, second owner or upgrade. Most of those had a few trials by hand.
- Files have eight reads, so no upload has several parts, and no copy is partial. The sheets are well-formed CSV.
- The relay passes one request at a time. There is no election, lost disk or restore, and liars took part only in the comparison with KMC.
- A row must pass only if no other command has touched its sample meanwhile. A study's first sheet may make it after a deletion that came before the sheet had seen any study.
