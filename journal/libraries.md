# What is ours, though a crate does something like it

- **Problem.** Code that a mature library already provides is more to review and to maintain, and some had been written by hand.
- **Decision.** Replace it where a crate fits. Keep our own only for a stated reason, such as bounded memory or a canonical encoding.
- **Result.** Three pieces were replaced, and ten stay. rayon was tried for the reference's threads and taken out again, as it could not be shown to cost
  nothing.
- **Status.** Current for the code that it lists. Code that was written later is not covered.

Whatever is not our own idea should come from a library. We read the code for exceptions, and replaced three: picking the
dashboard's least few (itertools), walking a node's folder (walkdir), and replacing a file of keys (tempfile). These stay.

| Ours | Crate | Why |
|---|---|---|
| The references' threads (`kernel/src/parallel.rs`) | rayon | Built, and measured below. |
| The FASTA and FASTQ parser | needletail | It holds a whole record, and one may be a chromosome. |
| BAM to FASTQ | noodles-bam | It allocates whatever a record claims to need, and notaries read strangers' files. |
| Varints and bit codes in the k-mer formats | several | A seal needs exactly one spelling of each number, and must tell a short piece from a failing disk. |
| SplitMix64, for synthetic reads | rand | It must jump to any place in its stream, and never change. |
| The decoder of verified pieces | bao-tree | See [pieces.md](pieces.md). |
| A worker's allowance of messages | governor | Each assignment adds to it. |
| Three reads of `/proc` in the lab | procfs | It would bring three crates, to save about ten lines. |
| `Display` and `FromStr` as serde, for two of the lab's types | serde_with | Six crates, for about twenty lines. |
| Doubling a wait, in a few places | backon | Each is a line or two, and the scheduler's has no clock to give it. |

## rayon

Each of the two references had a small pool of threads. Commit 29288ee gave both to rayon. On 150 Mbases and 8 threads, in a
development build at a load of about 100 on 32 cores, 15 runs of each in random order:

| Median seconds: wall, CPU | Ours | rayon |
|---|---|---|
| Genome | 0.94, 2.53 | 1.07, 2.54 |
| Hot | 0.94, 1.86 | 1.11, 1.91 |

The roots were equal. That may be noise, as the fastest hot run was rayon's, and we did not try a quiet machine. But it could not be
shown to cost nothing, so the next commit went back to plain threads, which the two references now share.

## Known repeats

- The scheduler asks again whether audits or disputes are open, before it has a listing made. Only the ledger's answer counts.
- The leader's view carries each job's attempts twice, and two figures for each stage that nobody shows. Dropping them
  would change the link between coordinators.
- The API has its own `Phase`, `JobProgress` and `Scope`, so that clients never compile against the ledger.
