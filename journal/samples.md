# Kernels that know their samples, and distances between them

- **Problem.** All of a job's files were poured into one stream. An independent check gave a kernel `A_1.fq` and `A_2.fq`, and it saw one part, with no boundary and no name. So no pipeline could pair mates,
  compare samples or take a file as a task, and a job with no input was refused.
- **Decision.** Each part begins with its sample's number, which kernels do not see. The sample sheet is an attachment. The engine learns one thing: that the first stage's tasks may have unequal shares of the parts.
- **Result.** A sealed pipeline for distances between samples ships inside the program. When it keeps every k-mer, its counts are exactly Mash's. **Its trusted share is 1.35 to 1.5, so it saves the operator nothing.**
- **Status.** Current. The code is [`sandbox/samples`](../crates/programs/sandbox/src/samples.rs), [`sandbox/cut`](../crates/programs/sandbox/src/cut.rs) and [`examples/distances`](../examples/distances/README.md).

## Where a part's sample is written

Only the last option of each table was built.

| Option | Verdict |
|---|---|
| A table from parts to samples, in the job | A notary tallies each part as it arrives, before the job or the table exists. A seal could not put the sample in its items, so a liar could move reads between samples. |
| The name in every record's header | It serves only text, and changes what an existing program reads. |
| Four bytes at the start of the part, hidden by the sandbox | The part's hash pins them, and the ledger, the store and the workers need know nothing. |

Names and other columns are not in the parts or in the job's parameters, which are limited to 16 KiB and travel with every assignment. They are an attachment, which a worker fetches once.

## One task for a sample of any size

| Option | Verdict |
|---|---|
| Make each sample one part | No change to the engine, but a sample could be at most 32 MiB. |
| Pad every sample with empty parts to the largest one's number | No change either, but one sample of 10 GB beside 200 small ones would need 500,000 parts, twice the limit. |
| `Pipeline::input_ends` says where each task's parts end | One arm in `Pipeline::reads`, through which everything already asks. It costs 3 bytes a sample in each assignment, hence the limit of 16,384. It is left empty when each sample is one part. |

The client must then learn where samples end, and when notaries read a bucket it sees only the parts' sizes. So a sample always ends in a part that is not full, even if that holds only its label, as a USB transfer ends in a short packet.
The price is that kernels may meet an empty input.

Files of the result are still numbered, and not named after samples. The ledger checks that no two paths can coincide, and it does not read attachments.

## The distances pipeline

It keeps the k-mers whose hash is in the lowest thousandth of the range (FracMinHash). Mash keeps a fixed number of the lowest, which no tally can check, since whether a k-mer is kept then depends on the other parts.
The hash is one to one, so with `scale=1` there is no sampling and there are no collisions, and `examples/distances/run --scale 1` demands Mash's own counts.

These are single runs of `examples/distances/run`, with a development build on three cores of a very busy machine. The reads are simulated, with depths that vary sixfold. Every pair agreed with Mash within sampling error,
and each root was the reference's. The trusted share is the CPU of notaries, coordinators and client, over that of Mash 2.3 with `-r -m 2`.

| Flags | Bases | Runs / tasks | Notaries | Coordinators | Client | Mash | `assay reference` | Share |
|---|---|---|---|---|---|---|---|---|
| `--samples 16 --genome 1000000 --coverage 20 --scale 1000 --seed 71 --workers 6 --liars=` | 400 M | 49 / 49 | 11.6 s | 1.1 s | 2.6 s | 10.2 s | 7.7 s | 1.50 |
| `--samples 300 --genome 50000 --coverage 15 --scale 100 --seed 72 --liars always@sketch=1,always@compare=1` | 253 M | 373 / 333 | 10.3 s | 1.9 s | 1.8 s | 10.4 s | 6.1 s | 1.35 |
| The first, with 10 workers and no seal on `sketch` | 400 M | 129 / 49 | 12.0 s | 2.2 s | 2.5 s | 7.9 s | 7.6 s | 2.13 |

In the second, two liars told 30 lies, and both were convicted with no audits. Mash's time for one input varied by a quarter between runs, and the shares are no more exact than that.

**Why it does not pay.** To know that no k-mer was left out, a notary must hash them all, which is all that the first stage does. Only `compare` is heavier than its check, and it is a small part of the work: 1,000 bacteria
at 30-fold depth have 1.5 x 10^11 bases to hash, and 2.5 x 10^9 counts to add.

**A wrong guess:** that auditing the first stage would spare the notaries, since they would then hash nothing. They took as long. They now sent each part to six workers, and FASTQ is two bytes a base.

So this pipeline shows how to work with samples, and gives a group a result with a receipt. It is no reason to run a grid. That takes a kernel such as [kinship's](kinship.md), whose work outgrows its input.
