# Taking the input in on every core

- **Problem.** One thread read the input, for uploads and imports alike: 14 hours for 20 TB of gzip. A pipe was planned as 1 GiB, whatever it held.
- **Decision.** Files are divided into slices whose bounds depend only on their bytes. Threads and notaries take slices, and leftovers are joined in a
  fixed order. A pipe is tallied for 1,920 reducers, and the job gets a divisor of that.
- **Result.** On four cores, which the notaries share, 32 gzip files take 0.36 of the old time and one takes 0.41. Four notaries import in 0.32 of the
  time of one. [On 32 cores](#on-32-cores) the aims for many files and for imports are met. What is left is mostly the notaries' tally.
- **Status.** Current.

## How we knew
An independent run of a terabyte spent 909 s on its upload, with the notaries 94% idle. Six gzip files took as long as one.

## Figures
The benchmark has since been removed, and commit 4cc601d has it. It was `assay lab bench intake --seed 7 --notaries 4 --against OLD`, on four cores of a busy machine, with natural reads. Each is the median of three runs, and
the worst is in brackets. Old and new took turns, and each kind of job gave the reference's root. The notaries' CPU also fell by work on the tally and the store.

| | Seconds | Client's CPU | Notaries' CPU |
|---|---|---|---|
| 4 Gbases in 32 gzip files: old | 16.6 (16.6) | 16.6 | 20.8 |
| New | 5.9 (6.0) | 6.7 | 16.4 |
| One `gzip -t` of them | 42.4 | | |
| 2 Gbases in one gzip file: old | 8.4 (9.3) | 8.4 | 12.0 |
| New | 3.4 (3.6) | 3.9 | 8.4 |
| The 32 files from a bucket: one notary, on one core | 19.7 (19.8) | | 19.7 |
| Four notaries, on a core each | 6.2 (6.3) | | 22.4 |

One Gbase in eight gzip files took 6.02, 3.03 and 1.50 s on one, two and four cores. As one bgzip file it went from 4.40 s to 1.85. As plain FASTQ it went
only from 1.92 to 1.62, since the notaries' tally already filled the four cores. Four pipes with 3 Gbases took 5.8 s and 266 MB, and were planned
as 48 mappers and 48 reducers, in one run.

The price is memory: the client took about 280 MB in these runs, where it took 60 to 190.

## The inflater
MB of text a second, on one core from memory; medians of five.

| | Uniform qualities, level 6 | Level 1 | Illumina-like names and qualities | Why not |
|---|---|---|---|---|
| zlib-rs 0.6, as before | 705-965 | 645-683 | 561-780 | |
| zlib-ng | 799-826 | 580-630 | 537-682 | No faster, and needs cmake |
| ISA-L | 1,370-1,461 | 865-907 | 1,024-1,063 | Needs nasm and autotools |
| libdeflate | 1,473-1,504 | 970-994 | 1,188-1,264 | Cannot stream |
| rapidgzip-core, four threads | 773 | 664 | 672 | No gain here, though other work shared its cores |
| **sirocco 0.4** | **2,485** | **1,934** | **1,809** | |

A range is two runs. We expected to choose between C libraries that are hard to cross-build, and the fastest was plain Rust. It is young, but every gzip
member's CRC is checked, so a mistake of its would be an error and not a wrong count. zenflate was left out for its licence.

## The same parts on any number of threads
A resumed upload asks for each part by its hash, so nothing about timing may show in a part. We built only the last of these.

| Design | Why not |
|---|---|
| One reader hands blocks to parsers, in order | The reader is still one thread, and nothing can be shared among notaries. |
| Parts take a block from each of 64 open files in turn | Two pipes that one program fills at different rates deadlock. |
| Each file makes its own parts | 200,000 small files make 200,000 parts. |
| **Slices make their own whole parts, and their leftovers are joined in order** | |

A leftover that is early has to wait, so one huge file would hold up all the small ones. Slices therefore queue only with others of about their size.
A share of an import ends with one short part, and all its other parts are even.

**Finding a record in mid-file is a guess, which the parser proves.** The first slice starts at a record, and no slice may end within one. So a file
that is made to fool the search is refused, and is never miscounted.

Users' pipelines keep one reader, with decompression on a second thread. Their kernels may depend on the order of records and on where parts end. Their
parts are also whole text, so a line of 10 Gbit/s is full before that reader is.

## Pipes
Notaries tally each part for each reducer as it comes, which seemed to need the number of reducers first.

- Tallying again after the upload would double the notaries' largest cost.
- Always using 2,000 reducers makes a small job thousands of empty tasks.
- **Tallies add up.** A reducer has a range of buckets, so the tallies for 1,920 reducers give those for any of its 32 divisors. They take 61 kB a part.

The size of a part cannot be known either, so parts grow with what has come before. Our first rule let a part grow to a quarter of a mapper's share for the
present fleet. A test at 480 Gbases then found one mapper with twice the mean, since a large job has more mappers than its fleet asks for. Now parts
pause at 4 MB until there are enough for 2,000 mappers. They are ordered by the golden ratio, so that any run of them has its share of the large ones.
In six plans from ten thousand bases to 50 trillion, no mapper gets 1.4 times the mean.

## Smaller things
- **Parsing** plain FASTQ went from 0.83 to 0.49 ns a base, by taking whole records from the buffer and packing with wider instructions. The system's
  share, mostly copying the file, rose from 0.64 to 0.70. We did not map files: one that shrinks would kill the process.
- **More parts in flight** would only thin out a slow line, so the window is wide only while parts are saved within 4 s. That is reasoned, not measured.
- **BAM** is converted by 100 lines of our own. `noodles-bam` allocates up to 4 GB on the word of four bytes, and notaries read strangers' files. The roots
  equal those of `samtools fastq`, with reversed and secondary records.

## Still open
- If a notary dies during an import, one other takes all of its share, so that import takes twice as long. Sharing it out again would cut other parts.
- A file's size in bases is still a guess from its first byte, which affects only the widths.
- A single BAM file could be split as bgzip is, and is not.

## On 32 cores

`assay lab bench intake --seed 204`, with a release build of 23ef60e on an idle machine. Each time is the median of three runs, with the worst in brackets.

| | Seconds | Held against, s | Ratio | Aim |
|---|---|---|---|---|
| 4 Gbases in 32 gzip files | 2.42 (2.45) | `gzip -t`: 40.7 | 0.059 | 0.08, met |
| An import with 8 notaries | 6.14 (6.33) | One notary: 31.1 (32.3) | 0.198 | 0.2, met within the noise |
| 2 Gbases in one gzip file | 4.21 (4.40) | The old build was not run | | |
