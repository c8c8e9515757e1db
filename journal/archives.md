# Archives, and programs in place of pipes

Up to 0.8.0 we refused tar, zip and CRAM, and advised a pipe. [That hid the program's failure](bugs/advised-pipe-hides-failure.md). Now we read tar and zip, and run any other program ourselves.

## How an archive reaches the parser

| Option | Verdict |
|---|---|
| Advise `--from-command 'tar -xOf FILE'`, and read no archive | It joins the members. A README after a FASTA becomes sequence, and `.gz` beside plain is refused. No sheet or URL could use it. |
| Join the members ourselves, with a line end between | FASTA beside FASTQ fails, and a cut record runs into the next member. |
| Have the parser go from member to member | Its receivers keep state for each file. The masker of `--min-quality` would have taken every member for FASTA if the first was, and masked nothing. |
| List the members first, and make each an input | A compressed tar must be unpacked for the list, and again for each member. |
| **One thread walks the archive, and each member is opened as a file of its own** | Chosen. Every check on a file holds for a member, with no new code. It costs a thread and a copy. |

Whoever opens a file in the plain way still gets a refusal for an archive, so no reader can take the first member for the whole.

## What the libraries leave to us
- `tar` takes the end of its bytes for the end of the archive, so a cut between members passes. It stops at the first block of zeros, so a second archive, and the checksum of the gzip around it, are never read.
  It holds a long name in memory whatever size that claims. We demand the end marker, read to the last byte, and bound the headers.
- `zip` keeps its members in a map by name, and seeks for each. `rawzip` only parses, so we use it for the directory, and then read the file once, in order, with our own inflater. That pass gives the SHA-256, and costs a bucket one request.
  The members must fill the file, or `cat a.zip b.zip` would give only the reads of the second.
- A zip on a pipe is refused. A stored member with a data descriptor has no end that a stream can find, and only the directory tells a link from a file.
- Deflate64 is read, since Windows uses it for large files.

## Which members are left out
By contents alone, a FASTQ whose first byte is damaged would be skipped, and a README that begins with `>` counted. By name alone, `s_1_sequence.txt` would be skipped. To refuse all but reads would refuse nearly every delivery, for its checksums.
So name and contents must agree, and a warning names what was left out. A link is refused: `tar` without `-h`, on a folder of links, holds none of their reads.

## Commands
The program's output is a stream whose last read fails unless the exit status is 0. Every reader already reads to the end, so the uploader, the sources and the reference needed no change.
Its owner kills it, and not the thread that reads it, since that thread may wait for ever. We parse the line ourselves, since clap's errors would repeat it, secrets and all.

One piece of advice could not be carried over. For gzip that other bytes follow, `gzip -dc` exits with 2, so that message now advises unpacking to a file.

## Speed
`assay reference --threads 3`, on two cores of a very busy machine, with the optimised development build. Each file had one byte added at its end, so that it was read and packed whole, and then refused before any counting.
The forms took turns, five times. All were compressed at level 2. The table has the median wall time, its range, and the median CPU time, in seconds.

| | 3,000 reads, 0.9 MB | 100 Mbases, 209 MB |
|---|---|---|
| `.fq.gz` | 0.039 (0.035 to 0.057), 0.020 | 0.65 (0.57 to 0.70), 1.10 |
| `.tar.gz` | 0.030 (0.021 to 0.060), 0.030 | 0.68 (0.63 to 0.76), 1.16 |
| `.zip` | 0.038 (0.033 to 0.059), 0.021 | 0.64 (0.53 to 0.74), 1.17 |
| `.tar` of the `.fq.gz` | 0.036 (0.031 to 0.059), 0.021 | 0.65 (0.52 to 0.67), 1.14 |

So an archive costs 4 to 6% more CPU, for its copies, and its wall time is within the noise.

Each member costs about 0.18 ms, probably for its buffers and its thread. 10,000 members of ten reads took 1.95 s (1.63 to 2.64), and the same reads as one `.fq.gz` 0.15 s.
Counted to the end, that archive took 1.8 to 2.4 s, and its 10,000 files 0.9 to 1.0 s. We left that alone: it shows only where members are under about 100 kB.

The members of one archive are read one after another, so a tar of many `.gz` files does not use many cores, as those files would. That of a local zip could be changed, since its directory gives each member's range.
