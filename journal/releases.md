# Static releases, and their allocator

- **Problem.** A volunteer had to compile Rust. A program built here needed this machine's glibc, and static musl builds are known for an allocator that
  makes threaded programs several times slower.
- **Decision.** One script cross-compiles everything on x86-64 Linux: musl through Zig, and Windows through MinGW. The allocator is left as Zig supplies it.
- **Result.** A whole grid of static programs uses 8% more CPU than one built against glibc, and less memory at its peak. mimalloc would win back half of that, for
  three times the notaries' memory. Workers for x86-64 Linux, ARM Linux (qemu) and Windows (Wine) do proven work in one grid.
- **Status.** Current. Nothing has run on real Windows, ARM or macOS. [releasing.md](../contributing/releasing.md) is the guide.

## The toolchain

ring, zstd and Wasmtime contain C, so each target needs a C compiler with that target's headers. Debian has one for x86-64 musl, but for ARM only one with glibc's
headers, and none for macOS. Zig carries the headers for all three and installs from PyPI, so `cargo-zigbuild` builds both Linux programs and type-checks macOS.
Windows stays with Debian's MinGW, which had already been seen to work. The Windows program imports only the system's own libraries.

Wine 8 lacks the library from which Rust gets random numbers. `scripts/wine` compiles a three-line stand-in into Wine's own folder. It is not shipped.

## The allocator

Three builds of commit f1e7c51 each ran a whole grid on three cores: 3 coordinators, 3 notaries and 6 workers, and four jobs of 200 Mbases with 100 mappers and 50
reducers. The builds took turns, three times each, on a machine whose other cores were busy. The table has the median, and the worst in brackets.

| | glibc | musl, as Zig links it | musl with mimalloc |
|---|---|---|---|
| Seconds for the four jobs | 12.3 (13.3) | 13.7 (13.8) | 12.7 (12.9) |
| CPU-seconds of all nodes | 32.1 (33.8) | 34.8 (35.0) | 33.6 (34.3) |
| of which workers | 17.9 (19.0) | 20.8 (20.8) | 19.1 (19.4) |
| Largest worker at its peak, MB | 134 (136) | 115 (116) | 201 (206) |
| and 17 s after the last job | 73 (80) | 97 (98) | 177 (181) |
| Largest notary at its peak, MB | 61 (62) | 55 (57) | 195 (228) |

I expected to need mimalloc, and was wrong. The slow allocator is musl's own, with its one lock, and Zig 0.17 replaces it with one of Zig's. That is one reason why the
script pins Zig's version. `assay reference` on the same reads takes 15% more CPU, and half of the difference is system time, which suggests that large blocks go back to the kernel sooner.

mimalloc was not kept, since volunteers limit their workers' memory and the limit counts what the allocator holds. Its build was two lines, a `#[global_allocator]`
in `main.rs`, and was not committed.

**Not measured:** many cores, and a long life. The README's figures and [the work on memory](memory.md) are for glibc, so an operator who builds
for the hosts, as [operating.md](../docs/operating.md) says, gets what was measured.

## The trial

`scripts/try-release` unpacks a release as a user would, and restarts a lab's coordinators and notaries as the release's own program. It then adds one worker for
each platform, each with its own account. A platform counts as having worked only if its own program reports credit, which the ledger gives only for tasks and audits in finalized results.
With the Windows worker paused, the script fails. Its first passing run took 20 s:

| Credit, in tasks | x86-64 Linux | ARM Linux | Windows |
|---|---|---|---|
| k-mers: 55 tasks and 2 audits | 31 | 15 | 11 |
| Sealed word count in WebAssembly: 13 tasks and 1 audit | 6 | 2 | 6 |

A second run, on a later commit, gave 11, 10 and 35, and 4, 3 and 7.

The programs take 57 to 65 MB, and the packages 15 to 17. A whole release takes about 65 CPU-minutes once the dependencies are compiled.

## Release 0.3.0

The workflow's steps were run by hand on commit d61f2f9, on Debian 12 with only its packages, PyPI and crates.io. So the compiler was Debian's Rust 1.96, which built each target's standard library from source.
To save time, the last crate of the Windows programs and of the lab was compiled at `opt-level=1`, and the checksums were made without waiting for the script.

| Step | Outcome |
|---|---|
| The check of the tag | It refuses another version's tag, and a version whose formats are not recorded. |
| Six programs for three platforms, the Debian packages, the licences, three wheels, the checksums and their signature | Made. The x86 wheel runs under `pipx`. |
| `scripts/try-release` | Passed, once the Windows worker was given `--relay-only`. |
| Both container images | Built by Buildah, on a base from `debootstrap`. A host and two workers in them ran a k-mer job and minimap2, with the right results. |
| The program with the lab | Its demo passes. It was ready too late for the trial, which used a development build in its place. |
| `rustup`, the type check for macOS, Docker itself, and the draft on GitHub | Not run. |

One grid of x86-64, ARM (qemu) and Windows (Wine) workers gave the reference's root for the k-mer job, a sealed pipeline, minimap2 and seqtk. Each platform did proven work in each, and nobody was convicted.

It showed three faults.

- **The Windows worker did not start under Wine 8,** which refuses a socket option that quinn reads. The error was a bare number, and now names the way round. So QUIC on Windows has never run.
- **A notary ignored SIGINT** where that signal has no default action, as for a container's first process. It now exits.
- **The ARM worker earned nothing in three jobs of minimap2,** since the others finished first. The trial now pauses each worker that has earned its credit.
