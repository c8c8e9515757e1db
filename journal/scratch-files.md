# Scratch files that cannot tell one PC from another

- **Problem.** A command could make no file, and most real tools make some: a sorted run, an index beside the reference, an output under a temporary name. A review by a metagenomics group named this as a bar to assembly.
  But a worker whose answer differs is convicted, so nothing about the host's disk may show in an output.
- **Decision.** The sandbox has a small file system of its own. Names and sizes are in memory, and contents are checksummed blocks of one nameless file. A stage declares `scratch_mib`, and all of it is set aside before the task starts.
- **Result.** 36,000 random calls get the answers that Linux gives, apart from which error is named. Writing and reading 256 MiB four times took 1.3 s of CPU against 0.8 natively in calls of 64 KiB, and 2.8 against 1.3 in calls of 100 bytes (single runs on a busy machine, with the file in `/dev/shm` or the page cache, and compiling included).
- **Status.** Current, from version 8 of the sandbox. The code is [`sandbox/scratch`](../crates/programs/sandbox/src/scratch.rs) and [`wasi/scratch_calls`](../crates/programs/sandbox/src/wasi/scratch_calls.rs).

## Where the files are

Only the last option was built.

| Option | Why not |
|---|---|
| A real folder for each task, through wasmtime's WASI | The host's rules would show: case, reserved names such as `nul`, the order of a listing, times, whether an open file can be removed, and when the disk is full. A kill would leave the folder behind. |
| Files in the module's memory, by a C library | It needs no new version of the sandbox. But memory is what these programs lack, and a module has at most 4 GiB. |
| Names in memory, and a nameless host file for each | A host's limit on open files would show, and so would its size of cluster in what the volunteer lends. |
| **Names in memory, and blocks in one nameless file** | The host sees only reads and writes of 16 KiB, below the declared limit. The system removes the file when the process ends, so there is no code to clean up. |

**Blocks have checksums.** Inputs are verified as they are read, so that a bad disk cannot get its owner convicted, and scratch files would have been the one exception.
A checksum needs whole blocks, while WASI's C library writes a kilobyte at a time. Hence a cache of 128 blocks. Its state follows from the program's calls alone, so a miss can be priced in fuel.

## The limit

| Question | Chosen | Not chosen |
|---|---|---|
| What happens at the limit? | The task is rejected. | `ENOSPC`. It would be the same everywhere too, but a program that ignores it gives a short output and exits with 0. |
| When is the room taken? | All at the start. | As files grow. A worker could then compute for an hour before it found that it had no room. |
| Do holes count? | Yes. | Counting only written blocks. One call could then make the table of blocks as large as it liked. |
| How does the scheduler learn of it? | It reads that one field of the program's parameters, once for each job. | A field of `Budget`, where it belongs. That type is in the ledger and in every assignment, so it would have needed a second encoding, and a conversion for each worker of the previous release. |

A job with scratch files names version 8, which workers and notaries of 0.8.0 lack, so they are never given its tasks.

## What is left open

- Auditors are drawn whatever their disks, as for [heavy tasks](wasi.md#heavy-tasks). A limit that many volunteers cannot meet sends an unsealed stage to the notaries.
- The tables and the cache take up to about 30 MiB that `memory_mib` does not count.
- Only fuel bounds how often a task rewrites its files: about 600 GB in ten minutes' worth.
- It was run only on x86-64 Linux.
