# A command is advised only if a test has seen it fail on damaged files

- **Problem.** `--from-command` sees only an exit status. Twice, our own advice turned a file that assay had refused into a wrong result: [first by pipes](bugs/advised-pipe-hides-failure.md), and [then by tools that exit with 0](bugs/advised-commands-hide-damage.md).
- **Decision.** Messages take their commands from one table. One test runs each entry through `assay reference` on a whole file, and on copies that are cut or have a flipped bit. The result must be right, or there must be none.
  A second test searches the sources and the manual for any other. Commands have `FILE` and `URL` in place of users' text, so there is nothing to quote.
- **Status.** Current: [`program/advice`](../crates/core/program/src/advice.rs), [its test](../crates/nodes/assay/tests/cluster/input/advice.rs).

| No longer advised | Why | In its place |
|---|---|---|
| `seqtk seq -Q64 -V` | It exits with 0 on a damaged gzip. 10 of 20 copies gave a wrong root. | No command |
| "a trimmer" | fastp exits with 0 on a cut gzip. | No command. We first advised `cutadapt`, which passed on gzip. An independent check then gave it bgzip that was cut between blocks. |
| `samtools fastq` alone, for CRAM | It only warns of a missing end marker. | `samtools quickcheck -u` first. The test cuts between containers too. |
| `samtools fastq`, for SAM | A cut within a line's tags passes. | Convert it, once it is known to be whole |
| `7z e -so`, `unrar p` | They join members, so a note becomes sequence. | Unpack it |
| `gzip -dc`, for bgzip with no end marker | It passes over the very damage that was seen. | Fetch it again, or unpack it |
| `gzip -dc` for `.Z`, `lz4 -dc` for LZ4's old format | These formats have neither a checksum nor an end marker. Not run. | Unpack it |
| A pipe from `curl`, or `curl --compressed` | A pipe hides the exit status. | `--from-command`, or download it |
| `fasterq-dump`, `aws s3 cp`, `seqkit` | The test cannot make their input, or does not have them. | Words with no command |

The test does not show everything. `iconv` and `perl` convert text, and so hide what plain FASTQ hides. `curl` is tried over HTTP, with a stated length, with chunks and with an error. It is not tried over FTP, and cannot see a cut where a server marks no end.
zstd's formats from before 0.8 are not tried, since today's zstd cannot write them.
