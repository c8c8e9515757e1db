# A sealed pipeline written from the guide alone

- **Problem.** Every sealed pipeline had been written by the engine's authors. Could a stranger write one that reads FASTQ and a large side input?
- **Decision.** An independent check wrote [a read screener](../examples/screen/README.md) from [the guide to pipelines](../docs/pipelines.md) and the Rust SDK, and mended what got in the way. It then attacked the bounds on a hostile seal.
- **Result.** The counts equal Python's, with liars in both stages and no audits. The first design passed `assay pipeline check` and yet could fail on the grid, which the
  command now warns of. A hostile seal can take 47 s on fuel that was meant for a tenth of a second. Having jobs take turns on a notary cut one victim's wait from over 300 s to 33 s.
- **Status.** Current, except for those turns. They still let a submitter hold up other jobs for hours, and [sharing by time used](fair-cpu.md) has replaced them.

All figures are from one run each, on a busy shared machine. *Fuel* is the sandbox's count of instructions. A seal starts with a fixed amount, and *earns* about 1,000 units more for each byte of the
inputs and outputs that it checks.

## What worked

The template compiled and ran at the first try. On 100,000 gzipped reads and a reference of 20 million bases, six of eight workers lied, three got to sign a forgery,
and those three were convicted. `assay pipeline check` found each of three flaws that were planted in the seal, on 100 reads: names not checked, the row left out of the item, and
any number of rows allowed.

## What got in the way

| Obstacle | Mend |
|---|---|
| **Side inputs earn a seal no fuel.** The first seal streamed 5 MB of FASTA past an index of the reads. It passed the check on 100,000 reads, and ran out on 100. So a real upload would be refused at its very end, whenever its last part happened to be short. | The guide says so, and what to do. The check now also gives the seal a part of just one record, and warns if that is refused. The example loads an index that is built beforehand. |
| The check counted compiling as the kernel's time. On one read it reported 0.54 s against the seal's 0.01 s, for the same code. | It compiles first. Tasks with no input still count for the kernel alone, so use a sample that gives each task a part. |
| It reported 703 lies refused, where the guide spoke of 1,000. Had 297 passed? | No. The other changes did not apply to the output, or did no harm. The guide now says so. |
| The guide did not say how to try a pipeline against liars, that files share parts, or that `memory_mib` also binds the seal. | It does now. |
| `job explain` said "It tainted 1 of 8 screen tasks, and spared the other 8." | It says that those are the job's tasks. |

Letting side inputs earn fuel was no option, since [one upload would then pay for every part](user-seals.md#what-a-seal-can-leak-and-cost). The short part is a warning and not a
flaw, because an author may know that their inputs never end in one.

## Is the side input shared?

Eight workers ran 32 tasks with a side input of 7.7 MB. The figure is `assay_notary_to_workers_bytes_total`, summed over the notaries.

| Upload | The notaries sent | Copies |
|---|---|---|
| Under a second | 63.4 MB | 8: once for each worker, and not shared |
| Held open for 12 s | 9.0 MB | 1 |

That is [as designed](prefetch.md), but the guide promised more, and now says both.

## Attacking the bounds on a seal

**Fuel does not bound time.** A seal that follows a chain of pointers through 128 MiB, with `p = *p` unrolled 256 times, spends about one unit of fuel on each cache miss.
It took 47.5 s to use a task's 2.7 × 10⁸ units. A counting loop took 0.05 s. At the slow rate, the 7 × 10¹⁰ units that a job's tasks share at the start last over three hours, and the most that one run can earn lasts four days.

**A notary served its attempts oldest first,** and accepts 128 at a time. So another job waited behind all of them, at each of its steps. So we had jobs take turns for a notary's cores.
The order within a job is as it was, and so is a worker's, where being overtaken could look like being late.

The victim below is a k-mer job of a million bases, which takes 0.2 s alone. The attacker's input is two bytes. There is one notary of one core, except in the first row, which had three.

| Attacker's tasks, and the time of each seal | Victim, before | Victim, with turns |
|---|---|---|
| 256, of about 47 s | over 300 s; done 4 s after the attacker was cancelled | |
| 256, of about 47 s | | **over 300 s** |
| 256, of about 3 s | over 300 s | 33 s |
| 2,000, of about 1 s | | 16 s |

So the victim still waited for about ten of the attacker's seals. That took [preempting them](fair-cpu.md). A limit in seconds was rejected, since
a verdict would then depend on the machine and its load. Parts are tallied during the upload from another queue, in which jobs did not take turns; that was not attacked.

**No honest worker was convicted.** Eighteen jobs had seals that refused, or spoiled a tally, at the toss of a secret coin, with the seal kinds `"next"` and `"tally"`, and with half of all tasks audited.
Fourteen were finalized, and four failed with the message that the pipeline's check is unsound.
