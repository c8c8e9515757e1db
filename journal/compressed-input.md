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
| FASTQ may lack it, if its last record is whole and its last block had room for more, as in 0.5.0 | **A wrong guess:** that a killed writer has written only full blocks. `samtools` [ends one early](bugs/killed-samtools-passes-for-whole.md) before a long read. |
| Tell the writer by its gzip header, or demand short reads | Weighed. The headers can be equal, and a long read may follow short ones. |
| **FASTQ may lack it, if its last two blocks rule out a killed `bgzip` or `samtools`** | BAM and FASTA still need the marker. |

The last record must be whole, the last block must have room, and one of these must hold:

- The block before it ends within a short record, or has more than htslib's 65,280 bytes. Such a writer fills each block, so a killed one leaves a full block. By its source, bcl2fastq2 fills them to 65,494.
- The block before it ends with a record, though the next would have fitted. Neither program does that.
- The last read has Illumina's name, with a second word like `1:N:0:`. No long read follows such a one. This is for files of a single block.

So that slices and pipes agree, no slice begins in the last two blocks of such a file.

The price is that a whole file of one nearly full block is refused, and needs `<(gzip -dc FILE)`. A killed bcl2fastq2 cannot always be seen, nor `samtools fastq -i` on Illumina's reads mixed with long ones.
No file of the real bcl2fastq2 was at hand. [An independent check](runs/check-of-inputs-and-results.md) has the trials of the earlier rule.
