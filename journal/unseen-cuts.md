# Cuts that leave a legal file

**No reader can refuse these, since the cut file is byte for byte a whole one that a user may give.** [The guide](../docs/input.md#damaged-input) lists them.

The first 1,000 records of a FASTQ file are what `head -4000` writes. The first member of a gzip file is the file before `cat` joined another. FASTA that ends within a line is what many editors save.
A rule that refuses the cut one refuses the other too. So only evidence from outside the bytes could help.

| Evidence | |
|---|---|
| A size or version that the source states | Used already: a file, an object or a download that ends early is refused. It says nothing of a file that was cut before it got there. |
| The exit status of a pipe's writer | Tried. With bash, the writer of `<(COMMAND)` was the reader's sibling, and not its child, so the reader cannot wait for it. It may also have ended before the reader starts, or be on another machine. |
| A compressor around the writer | `COMMAND \| gzip` ends its stream properly when `COMMAND` dies. |
| An end marker that we demand of pipes, or a line end that we demand of FASTA files | Weighed. It would refuse every pipe that works today, and whole files as people save them. |
| The width of FASTA's last line | A whole record's last line is short too. |

Bgzip is the exception, because its writers leave traces: see [its end marker](compressed-input.md#the-end-marker).

## The parsers' refusals since 0.4.0

Every message of 0.4.0's readers was compared with today's. All remain, three of them with the format's name filled in. Only the demand for bgzip's marker had been weakened.
`every_refusal_names_its_cause` now pins those that a file's bytes can cause, from a file and from a pipe. Two that need a file made to fool the splitter have no test of their words: overlapping blocks, and a slice that ends within a record.
