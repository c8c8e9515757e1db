# An independent check of inputs and results

It used 0.5.0, before its release, as a scientist would, and tried to break its fixes. **It found no wrong count, unitig or root.** The real reads are 100,000 of SRR059298, from Debian's `gasic-examples`.

## Found, and mended

- [A merge did not show its parents' risk](../bugs/merge-hides-risk.md).
- [A look-up failed at a page that redirects](../bugs/look-up-refuses-redirects.md).
- [The search box lost k-mers of a pasted sequence](../bugs/pasted-sequence-loses-kmers.md).
- A sample whose file was rewritten at the same size was rightly refused, but told only to "choose another key". It had been given none.
- The manual still said that credit goes by declared fuel.

## Tried in vain: input

| What | Outcome |
|---|---|
| 120 random FASTA and FASTQ files with mixed blanks and CRs at their lines' ends, byte order marks and blank lines; some as gzip members of 3 bytes | All k-mers equal those of a separate counter in Python. |
| 18 other layouts, such as CR alone, LF CR, form feeds, indents and GenBank's | Refused with the cause, or counted by the rule that any other letter breaks a sequence. Indents draw a warning. |
| Reads, lists, sheets and queries, saved again as editors and spreadsheets do: about 150 variants | None was misread. Sheets with title rows or `sep=` are refused. Names that differ in case or Unicode form are different samples. |
| 54 forms of gzip, bgzip, zstd, xz, bzip2 and other formats, as files and as pipes: every header field, empty members, padding, skippable frames, filters and checks | Each has the plain file's root, or is refused. None is called corrupt. Raw zlib, and LZMA with unusual properties, are called "neither FASTA nor FASTQ". |
| Files of `bgzip` and `samtools`, cut after each of their first blocks, also where blocks end with records; and a file of 76 MB on four threads | All cuts refused. Without its marker alone, FASTQ is accepted, and BAM and FASTA are not. |
| 24 imports whose file was overwritten at a random byte, with the client killed or the reply cut, and then resumed with either version. Plain, gzip and bgzip; strong tags, weak tags and dates | The 12 whose file was put back have its root. The others are refused. |
| `getopt` against glibc on 160,000 further command lines, built natively; and 12 ways to build a program for WebAssembly, with feature macros, LTO, C++ and its own `optind` | Equal. |
| A weak parent read by name, by a list, a sheet, a source of an open job, beside a file, and through a dataset | Each receipt names it, and has its risk. |

## Tried in vain: results

| What | Outcome |
|---|---|
| Unitigs against BCALM at k = 11, 13, 21 and 31, on the real reads and on cycles, hairpins and palindromes | Sequences, sums of counts and links are equal. 43 of 378,336 mean abundances differ in the last digit. Those that were looked at are ties, such as 3.85. |
| The same from other shards, on 1 to 64 threads, and in 32 MB | Identical bytes, as FASTA and as GFA. |
| Sums of three results, in another order and in steps, at three minimum counts and two k | The recount's root. |
| Sum, intersection and difference against `kmc_tools`; `--min-quality` 1, 20 and 30 against Jellyfish | Equal. |
| A result twice, also through a sum and as 0.4.0 made it; other k or quality; no singletons; a damaged shard; a full disk | Refused, and nothing is left behind. |
| A result that 0.4.0 stored and published, after an upgrade | The same counts from its folder, its job, its URL, Python and Chromium. |
| 80 proofs with a flipped bit, a cut or a missing part; a receipt with another k | All refused. |
| Replies in chunks, without a length, after early hints, and with `Retry-After` | Read, and waited for. |
| Downloads that resume at five offsets | Identical. |

## Not tried

Nothing was run at full size: 20 TB of gzip was only planned. No real bucket, proxy or file of bcl2fastq2 was at hand.
