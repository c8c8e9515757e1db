# Porting bwa and Prodigal from the guide alone

- **Problem.** Only the engine's authors had ported existing programs. Could a bioinformatician who has not seen its source port another?
- **Decision.** An independent check ported bwa 0.7.17 and Prodigal 2.6.3 from Debian's sources, with [the guide](../docs/pipelines.md), the examples and the SDK. It then added [what it had lacked](../docs/pipelines.md#porting-one) to the guide.
- **Result.** bwa's alignments on a grid with liars equal the native program's. Prodigal first ran cleanly and wrote wrong files. Mended, it equals the native program too.
- **Status.** Current. The guide is mended, and so is [most of what the check asked of the program](#what-was-mended-afterwards).

All figures are from one run each, on a busy shared machine, with small inputs: the lambda phage and the reads of Debian's `bowtie2-examples`. Neither tool's code is in this repository.

## bwa

A sheet gave three samples, one of them in two lanes, with 10,000 pairs in all. The read groups came from the sheet's columns. The three SAM files equal those of Debian's bwa, but for the line
that records the command. No file of bwa was changed: two were left out, and four one-line functions took their place. The largest task, of 5,000 pairs, used 2.13 s of fuel and 10 MiB. Natively it took 0.36 s.

On ten workers of which five lied, the job took 24 runs for its 3 tasks, convicted four liars, and had the root that `assay reference` gives. With one liar in ten, four jobs in a row convicted nobody, and had that root too.
That kind of liar forges only the tasks that it is first to run, and there were only three.

| What stopped it | Cause, and the way on |
|---|---|
| `. sdk/wasi/debian.sh`: `scripts/needs.sh: No such file or directory` | The check had `sdk/` without the rest of the repository. It ran the script's other lines. |
| `make CC=sdk/wasi/cc`: `typedef redefinition with different types ('struct __pthread *' vs 'void *')` | Any file that includes both `<sys/types.h>` and `<pthread.h>` fails. Defining the C library's guards gets past it. |
| `use of undeclared identifier 'PTHREAD_CREATE_JOINABLE'` | The stand-in for threads has no attributes. bwa builds without `-DHAVE_PTHREAD`. |
| `kopen.c:9:10: fatal error: 'sys/wait.h' file not found` | That file opens pipes and URLs. It was replaced, as was the one for shared memory. |
| `assay pipeline check`: `"sam/{sample}.sam" needs {} for the task's index` | Files can only be numbered. |
| `assay pipeline check`: `a thread waits for another, which can never run: tell the program to use one thread` | `-t1` did not help. bwa has another thread for input and output, which `-1` turns off. |

## Prodigal

It compiled at the first try. Then:

| What stopped it | Cause, and the way on |
|---|---|
| `the module asked for over 67108864 bytes of memory; see memory_mib` | It needs 121 MiB. The message was enough. |
| **No message.** `pipeline check` said `No flaw was found`, but every gene's line had lost its ID and most of its scores. | Prodigal appends with `sprintf(text, "%s...", text)`. C leaves that undefined: glibc appends, and WASI's library does not. With another `sprintf` linked in, the GFF and the proteins of all 61 genes equal the native ones, byte for byte. |
| `assay job explain`: `No worker online has wasm 5 and offers to take long tasks of 2 GiB` | The module is 28 MB, nearly all of it data, so a task of half a second is heavy. `submit` warned of it, and `pipeline check` had not. `assay lab up` has no option for such workers, so the job was cancelled. |

A grid would have proven the wrong files, since every honest worker writes the same ones. The guide now says to compare with the native program first.

## What worked at the first try

- `assay pipeline new`, then `cargo build --release` and `assay pipeline check`.
- The `distances` template on the same sheet, under `assay reference`. Its numbers were not compared with another program's.
- `assay job publish` on a k-mer job. Its archive downloaded with no token, and passed `assay result verify`.

## What was mended afterwards

| What the check asked for | Now |
|---|---|
| A `pthread.h` that compiles beside `<sys/types.h>`, with the calls for attributes | Done. |
| A `sprintf` that appends as glibc's does | Done, for C. Prodigal then builds unchanged, and on a local grid its 61 genes equal those of Debian's program. |
| `pipeline check` should say when a stage is heavy, and not praise seals that are not there | Done. |
| Workers for heavy tasks in `assay lab up`, and the grid's key in what it prints | Done. |
| `{sample}` in `files` | **Not done.** The ledger checks that no two files can coincide, and does not know the samples' names. Files are numbered in the order of the sheet. |
| `debian.sh` with `sdk/` alone | Not done. It would repeat `scripts/needs.sh`, and the guide says that it needs that file. |
