# What may follow a compressed stream, and bgzip without its end marker

**After a whole stream come another of the same format, zeros up to the file's end, or nothing. Anything else is refused by name, with a command that reads it.**

## The problem

Each library took whatever followed a stream for the next one, and each of its errors was reported as corruption. So [whole files were called corrupt](bugs/whole-compressed-files-refused.md), and Illumina's own FASTQ was called cut short.

| After a stream | Now | Why |
|---|---|---|
| Zeros to the end | Read | Tapes and `tar` pad so. |
| Zeros, then another stream | Refused, but in xz, whose format allows it | A download that reserved its room leaves such a hole. |
| Other bytes | Refused, as "whole up to here" | `gzip` skips them with a warning, but they could be reads. |

## The end marker

A killed `bgzip` leaves whole blocks, and so valid gzip. Only the empty last block tells it from a finished file, and bcl2fastq2 never writes that.

| Option | |
|---|---|
| Require the marker, as 0.4.0 did | It refuses whole files of the commonest sequencer's software. |
| Never require it | A killed writer's file passes whenever a block ends with a record, as all of samtools' do. |
| **FASTQ may lack it, if its last record is whole and its last block had room for more** | A writer that is killed has only written full blocks. BAM and FASTA still need the marker. |

A block counts as full if it has the 65,280 bytes of htslib's, or, from a writer that ends blocks with lines, if the longest recent record would not have fitted.
The price is that a whole file whose last block happens to be that full is refused, and needs `<(gzip -dc FILE)`. By arithmetic, that is at most one in a hundred for reads of 150 bases. [An independent check](runs/check-of-inputs-and-results.md) has the trials.
