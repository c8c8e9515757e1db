# Phred+33 or Phred+64

**A file is taken for Phred+33 if anything in it shows that, or if it looks like Illumina's of today. Otherwise it is refused, and `--quality-offset` says which it is.**

## The problem

FASTQ does not name its encoding, and the two overlap. A guess from the first 100,000 qualities [let Phred+64 pass unmasked](bugs/phred-64-passes-unmasked.md), and refused consensus reads with no way on.

## The rule

| The whole file's letters | |
|---|---|
| One is below `;`, or above `r` | Phred+33. In Phred+64 those would be under -5, or over 50. |
| The best is at most `K`, and is not `B` | Phred+33. Otherwise no base would be better than 11. Only a failed run is like that, and it is all `B`. |
| Both encodings mask the same bases | It does not matter. |
| Anything else | Refused, with the range in each encoding. |

A Phred+64 file that was joined to a newer one would pass by the first row, and 0.5.0 refused it if it came first. So the reads that may each be Phred+64 are also judged together, wherever they stand,
once one of them has a best letter that is typical of it. One read elsewhere excuses them, if it has both a telling letter and one that high. Nothing excuses 100,000 qualities in a row that have a `B`.
We first demanded a `B`, and an independent check then passed trimmed reads by. We then demanded 100,000 in a row, and the next check [passed 900 reads by](bugs/phred-64-reads-among-others-go-unmasked.md).

Lone poor reads still pass, and so do trimmed reads that were joined to PacBio's. Nothing tells those from good reads. That check also made a file in which each *base* has either encoding.
It passes, and must: its reads have both low and high letters, as valid Phred+33 from a merger of mates has.

## Options

Only the last was built.

| Option | |
|---|---|
| Always demand the option | It is the only rule with no guess, but breaks every command that has `--min-quality`, for files that ended in 2011. |
| Judge each read, or each slice | One very good read would refuse a file, or the verdict would depend on whether it was compressed. |
| Send each slice's range to the client with its summary | Summaries are in receipts and in the ledger, whose layouts are fixed. |
| **A slice that is in doubt has its machine read the file from the start, until no doubt is left** | If the file is in doubt, so is the slice with its best letter. Machines need not talk, and ordinary files are read once. |

The option is one of the job's parameters, so sources and notaries get it with the job, and the receipt has it. It applies to all of a job's files.

## What the first version got wrong

An independent check attacked it before its release, and found three wrong answers.

| | Now |
|---|---|
| A client or notary of 0.5.0 ignored the new field, and masked nothing. | A Phred+64 job's `min_quality` is written 31 higher, beside `min_quality_in_phred_64`. The old release then masks the same letters, or refuses the file. A new version of the program would have kept old workers from such jobs, and a field that they cannot parse would have had them reject sound input. |
| A dataset that was masked as one encoding was counted as the other. | Its packing has the encoding, and the job is refused. |
| BAM, whose qualities are numbers, lost 31 of each. | Its letters are written in the job's encoding. 0.5.0 cannot do that, so it must not read BAM for such a job. |

Their tests are `a_release_that_knows_only_phred_33_is_given_the_same_threshold`, `parts_serve_only_the_encoding_that_they_were_masked_in` and `bam_is_masked_on_either_strand_and_a_read_without_qualities_is_kept`.
