# Assembly: a job on which the grid saves its operator's CPU

- **Problem.** A review by a metagenomics group found that the grid did the cheapest step of their study, counting, and saved them no CPU there. The costly step, assembly, had no pipeline.
- **Decision.** `pipeline new --template assemble` runs Debian's fermi-lite, unchanged, with a task for each sample and no seal.
- **Result.** On 100 samples the contigs equalled the native program's, byte for byte. The trusted side used **0.58** of the native CPU, against an aim of 0.1. All but **0.09** of that is what its six servers use with no job at all.
- **Status.** Current. The template is [`examples/assemble`](../examples/assemble/README.md).

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Which assembler? | fermi-lite. It is plain C on one thread, and makes a module of 220 kB. It needs no [scratch files](scratch-files.md). | MEGAHIT and SPAdes, which are several programs that a script starts in turn. Neither was tried. |
| What is a task? | A sample. | A component of a pooled graph, which would allow co-assembly. It would not give any native program's bytes, and one component can hold most of the reads. |
| How is it proved? | By audits. | A seal. One can check that the contigs' k-mers are in the reads, but many sets of contigs pass that, and a seal must accept only one. |
| Is the module shipped? | No. The template has the recipe, and the repository has none of fermi-lite's code. | |
| Which limits? | Two files: the ordinary limits, and the heavy ones. | The heavy ones alone. Every job would need the operator's leave, and on most grids the notaries would then run it. |

## The trusted side's CPU

`GENOME=COL.fasta examples/assemble/run 100 500000 --workers 12`, once. The samples had 0.25 to 0.75 million bases, simulated by wgsim with 0.5% errors from stretches of *S. aureus*.
Three coordinators, three notaries and twelve workers of a development build shared three cores with other work, on a machine at a load of over 100. That load inflates every figure.

| | CPU seconds | Over native |
|---|---|---|
| Debian's `fml-asm`, on all samples | 154 | 1 |
| The client: submitting, waiting and fetching | 1.8 | 0.01 |
| Coordinators and notaries, in the job's 739 s | 87.7 | 0.57 |
| The same with no job, scaled from the 74 s that followed | 75.7 | 0.49 |

There were 699 runs, of which a notary made one.

**Why the aim was missed.** Idle servers use a tenth of a core between them, and a release build used as much (0.093 over 15 s). Seven runs of every task on three shared cores took 4.8 times the native time, and the servers idled throughout.
So the share is about 0.09 plus 0.1 × the job's wall time over the native CPU. It falls as the volunteers have more cores: with a hundred it would be about 0.1. That is an estimate, and was not run.
Larger samples should lower the 0.09 too, since part of it is paid for each task.

## The largest sample

`assay pipeline check` on reads of 150 bases with 0.5% errors, simulated from whole genomes. Single runs, on the same busy machine.

| Sample | Million bases | Memory, MiB | Fuel, s | CPU, s |
|---|---|---|---|---|
| *H. pylori*, 20 times | 33 | 212 | 198 | 157 |
| *H. pylori*, 30 times | 50 | 272 | 283 | 247 |
| *S. aureus*, 30 times | 85 | 582 | 486 | 450 |
| *E. coli*, 65 times | 300 | 2,184 | 1,652 | 1,654 |

The first took 131 s and 310 MiB natively, and gave the same bytes. The others were not compared. The review's metagenome of 18 million bases needed 192 MiB, or 11 for each million, and the sizes that the template states allow for that rate.
The last row used about half of the largest memory and fuel, so reads as clean as these may fit up to 500 million bases. That was not tried.
