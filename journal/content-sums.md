# Checking that the parts hold what was read

## The problem

A seal proves a result against the parts that notaries have tallied. While a part was only the reads at two bits a base, in their order, that was as good as proving it against the files.
Now the client bins reads on a scratch disk, flips them, and codes them against a consensus. A lost bin, a bad sector or a bug in the coder would change the reads, and every seal would still hold.
The grid would sign a wrong answer. Nobody had seen that happen: it follows from what a tally covers.

## The design

The packer sums a hash of each sequence as it parses, before anything is reordered. A notary sums the same in the decoding that it does for the tally, keeps the sum behind the part's tallies, and signs it in the storage acknowledgement.
A coordinator adds up the acknowledgements of a submission, or of a source that finishes, and refuses a list that does not give the client's sum. The upload stays open, so the next run sends only parts that come out differently.

The hash is XXH3-128 of the sequence's length and its lesser strand. A continuation of a long read loses k-mers at its start, so its strand and its label count.

| Choice | Why not the other |
|---|---|
| A hash of each sequence as a part holds it | A hash of each k-mer would not care how reads are split, but costs about what the scan does. So a coder may not split or join sequences. |
| XXH3, added modulo 2^128 | It guards against faults, and a submitter may send any reads anyway. XOR would cancel a bin that is listed three times, or two equal reads that are both lost. |
| The coordinator compares | The client could, with no signature. But the list that counts is the one in the request, after it has been arranged, and the same signature must carry [the part's size](unpacked-sizes.md). |
| One signature, over more fields if the client asks | A second signed statement would need no asking, but doubles the seconds that a coordinator spends on 36,000 acknowledgements. A client of 0.8.0 drops fields that it does not know, which would break the signature. |
| Kept in the part's tallies, as 24 more bytes | An object of its own costs each part another synced write. Decoding again at each question would make a resumed upload cost the notaries as much as the first. A part whose sum is lost, or that 0.8.0 took in, is decoded again. |
| A mismatch keeps the upload | Giving it up would also mend a wrong sum at a notary, but costs a day's upload for one bad sector. The refusal says to give it up if a second run fails too. |

A dataset was checked when it was uploaded, so a job that adds files to one sums only the files. Imports are cut by notaries, in order, and have no sum.

## What it costs

The sum alone, on one thread, over 16 million random bases, in a release build. Each figure is the median of 640 timings, in ns a base, for two runs in which the versions alternated.
The machine had a load of 70 on 32 cores, so they are high. The client pays this once, and a notary once.

| Sequences | Reversing each sequence | Reversing each chunk |
|---|---|---|
| 150 bases | 0.23, 0.25 | 0.17, 0.19 |
| 100 bases | 0.30, 0.25 | 0.22, 0.17 |
| 60 to 250 bases | 0.27, 0.26 | 0.21, 0.20 |
| 4,096 bases | 0.10, 0.18 | 0.04, 0.07 |
| 11 to 40 bases, as heavy masking leaves | 0.96, 0.86 | 0.61, 0.54 |

I had guessed 0.08 for the first version, which is in the commit "Refuse an upload whose parts do not hold the sequences that were parsed". It branches on each read's strand, and reverses a word at a time.
The second reverses a whole chunk with vector instructions, and then only picks an offset. The two give the same sums.

## Planted bugs

`tests/cluster/contents.rs` gives the real client a program that bins and flips its sequences, and then makes one mistake: a dropped read, a lost bin, a doubled bin, one read in place of another, a wrong base, a flipped continuation, or a lost label.
A real grid refuses all seven, for a submission and for a source. The run with no mistake then resumes the same upload, has no part tallied again, and gives the reference's root.
Two more tests plant them in files beside a dataset, and in an upload whose mappers have begun on the wrong parts.

At first only the tally gave a sum. The lab's grids without seals tally nothing, so they refused every upload, which the tests of liars showed. Those now decode for the sum alone.

## Repeated commands

A key used to find its job only if the files gave the same parts. Grouping depends on the machine and the link, so a k-mer job is now also known by the sum of its files' [fingerprints](input-fingerprints.md).
The ledger keeps that sum with the key, since a failed job loses its list of files. A source that is added again is known in the same way, and its new parts replace the old.
At first it kept the old ones. An independent check lost those, and added the source again with less scratch space, so that it was grouped otherwise: that upload could never be closed.
A user's pipeline may depend on the order of its records, and still goes by its parts.

Nothing else needed a change. A dataset's name covers its upload's id, so two uploads never shared one. Repeated files were already found by fingerprints, and a sample goes by its key.

## What it does not cover

- The parser and the packer, which run before the sum. They are as they were, and are compared with other tools.
- A job of over 100,000 files within archives has no fingerprints. If it was grouped, its key refuses the same command as other input.
