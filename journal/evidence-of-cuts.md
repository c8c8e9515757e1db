# What shows that an input is only part of itself

- **Problem.** Half of a FASTQ file is a FASTQ file. An independent check got signed results of cut input from pipes, beside a longer mate, beside a contradicting `.md5`, and from a server that stated the true checksum.
- **Decision.** Where evidence is at hand, compare it. Where the way of reading throws the evidence away, as a pipe does, refuse. One flag settles each doubt.
- **Status.** Current: [`client/input/doubts`](../crates/nodes/client/src/input/doubts.rs), [`program/observed`](../crates/core/program/src/observed.rs), [`program/checksum_lists`](../crates/core/program/src/checksum_lists.rs), [`notary/http/import/served`](../crates/nodes/notary/src/http/import/served.rs), [`ledger/trusted_pipes`](../crates/core/ledger/src/trusted_pipes.rs).

## Pipes

| Option | Verdict |
|---|---|
| Find the writer, and ask how it ended | [Tried](bugs/pipe-cut-between-records.md). It missed a writer behind a filter, and blamed whole input. |
| Accept a pipe of compressed data | `tool \| gzip` ends well when `tool` fails. |
| Mark a trusted pipe in its file's name | It would need no new format. But a job that reads the result would not inherit it, and names are no place for assumptions. |
| **Refuse, and record a submitter's word as [`--assume-sound`](stated-sound.md) is recorded** | Chosen. Datasets and later jobs inherit it. Format 8 cannot record it, so the flag waits for `cluster activate`. |

An uncompressed URL with no size and no stated checksum is a pipe in all but name, and takes the same flag. So does a piped list or sheet. A side input cannot be a pipe at all.
We first told compressed URLs by their names, before the import. That refused gzip at `/download`, and passed text called `.gz`. Now the notary reports what came.
A client of 0.9.0 still pipes with no record. `assay reference` refuses alike, but `origin.json` does not record the flag.

## Mates

A sheet says which files of a k-mer sample are mates. Elsewhere it must be inferred, and no one sign is enough: `lane_1.fq` has no mate, and simulators call every first read alike.
So their first reads must share a name, and that must be no accident: the reads are marked 1 and 2, or the name is an instrument's or SRA's, or the files are called `R1` and `R2`. An empty file is judged by its name.
That holds for files, commands, URLs and an archive's first 10,000 members.

Our first rule took any `_1` and `_2` with one first name for mates, and no other unmarked files. An independent check showed both errors: it refused two simulated replicates, and missed the names that Trimmomatic and Trim Galore give.
It misses mates in two sources of one job, or a sheet's mate that was counted earlier and is read from no dataset, and both mates cut at the same read.

## Checksums

| Where | What is compared | What is not |
|---|---|---|
| Beside a local file, or its link's target | `FILE.md5` and `FILE.sha256`, and lists in its folder and the one above | Those beside a URL, and other algorithms |
| In an archive | The same, for its members | That every listed file is there. A delivery may have its whole list in each of its archives. |
| In a reply | MD5 and SHA-256 in the headers of the RFCs, Google, Azure, Amazon and Artifactory | An `ETag`, which need not be an MD5. CRCs. Any checksum of an encoded reply. |

A notary takes the headers of the replies that it gets anyway. A `HEAD` for each file would add half to the requests for small files, so only one of over 4 MiB gets that. A file that has a checksum is not read in shares.
Amazon sends its checksums only when asked, which a notary does for `s3://`. That was tried only against mocks. A signed `https://` address cannot take the header.

A tar's list may come last, so every member is hashed in both ways. A zip's directory tells whether that is needed.

These are of `assay reference --threads 4` on 150 Mbases, with the optimised development build, on four cores of a very busy machine. The forms took turns, five times. The table has the median wall time, its range, and the median CPU time, in seconds.

| | With nothing to hash | Hashed |
|---|---|---|
| `.fq`, 313 MB, and with its MD5 beside it | 1.32 (1.20 to 1.68), 3.11 | 2.12 (2.02 to 2.81), 4.10 |
| `.fq.gz`, 59 MB, likewise | 1.84 (1.23 to 2.52), 3.54 | 1.72 (1.55 to 1.87), 3.66 |
| A tar of the `.fq.gz` | | 1.71 (1.33 to 3.24), 3.45 |
| A `.tar.gz` of the `.fq` | | 2.37 (2.26 to 2.66), 4.30 |

So the cost follows the bytes that are hashed, at about 3 ns each. It is within the noise for compressed files and members. It adds a quarter to a third to the CPU for plain ones, and one core then limits each file or archive.

## Zeros

Over 10 KiB of zeros after an archive or compressed data are refused. We also tried to demand that fewer fill a record of some known writer. That refused a sound tar from a script that ends with 10,240 zeros wherever it stands, so it went.

## Where no fix can exist

Two inputs with the same bytes, names and surroundings must get the same answer. So with no mate and no checksum, these pass:

- FASTQ that is cut between records, FASTA or text that is cut anywhere, and compressed data that is cut between members. Each is a whole smaller file, and ordinary programs write it.
- A plain tar whose last member lay within its last 10 KiB and is zeros. It equals the tar without that member, byte for byte.
- An error in plain text, in place of a pipeline's plain text.
- A fault that comes before any checksum is taken, as in the parser's own memory.
