# Why notaries and seals

- **Problem.** One wrong task among 400,000 must never reach a published result, although 500 of the 25,000 workers may lie and collude.
  Re-running a random sample cannot promise that, and re-running everything costs seven times the work before it can.
- **Decision.** Check every output, but not by computing it again. A few trusted machines, the *notaries*, test that each stage's output
  conserves a secret checksum of its input. We call the checksum a *tally*, and the test a *seal*. Random audits remain, to find liars early.
- **Result.** A wrong output passes with a chance of at most 2^-64, even if every worker lies. With liars and churn a job takes about 1.25 times as long as with no checks at all.
  The price is that notaries read every sealed output. For a kernel as light as k-mer counting, that is most of the work of computing the answer.
- **Status.** Current. Everything else in the design follows from this choice.

## Why sampling is not enough

The first plan was the usual one, and the one that our first user suggested. Each worker signs the hash of its output before anybody reads it (a *commitment*). A random 3% of the tasks are run again by
somebody else (an *audit*). A worker that is caught is *convicted*, and all that derives from its outputs (their *lineage*) is redone.

This catches a worker that lies often. One that spoils 100 tasks escapes with a chance of 0.97^100, or 5%. But a vandal needs to lie only once, and a PC with
bad memory may also fail only once. That one task is not among the audited 97 times in 100. If each of 500 liars lies once, about 485 lies stand.

Raising the rate to 100% does not settle it, because the auditor may be the liar's friend. With 2% hostile, each lie meets a friend once in 50 times:

| Policy | Runs of each task | Lies that stand, of 500 | Chance that the result is wrong |
|---|---|---|---|
| Audit 3% | 1.03 | 485 | certain |
| One auditor for every task, as in BOINC's replication | 2 | 10 | nearly certain |
| Two auditors | 3 | 0.2 | 18% |
| Six auditors | 7 | 3 in 10^8 | 3 in 10^8 |
| **Seals, and audits of 3%** | about 1.1 | none | under 500 × 2^-64 |

The rows for auditors flatter them. They assume that the hostile share really is 2%, and that attackers cannot provoke a new draw.
An attack on our own full audits showed that they can, which is why [the bound that we use](../docs/threat-model.md#the-risk-of-a-stage-with-no-seal) is larger.

So the promise needs a check of **every** task, by somebody who cannot be a colluder. The trusted machines could never re-run every task, or the volunteers would be pointless.
The check has to be cheaper than the task.

## The idea, on five k-mers

Most stages of a batch job rearrange their input, and so conserve something. Counting k-mers (substrings of length k) conserves the multiset of k-mers: each must be in the
final table as often as it was in the reads, however many mappers and reducers it passed through.

Take the reads `ACGTA` and `CGTA`, with k = 3. For each job the notaries derive a secret key, which gives every possible k-mer a value that looks random. Here the values are below 1,000:

| k-mer | Secret value | Times in the reads |
|---|---|---|
| `ACG` | 417 | 1 |
| `CGT` | 902 | 2 |
| `GTA` | 158 | 2 |

While the reads are uploaded, a notary adds up the value of every k-mer that passes: 417 + 902 + 158 + 902 + 158 = 2,537, or **537** modulo 1,000. That is the tally.
It takes no sorting and no memory but the sum. Later a reducer hands in its table of counts, and a notary adds up count × value as the table streams by:

| The reducer says | Sum | Verdict |
|---|---|---|
| `ACG` 1, `CGT` 2, `GTA` 2 | 417 + 1,804 + 316 → 537 | Sealed |
| `ACG` 2, `CGT` 1, `GTA` 2 | 834 + 902 + 316 → 52 | Refused, although the total count is right |
| `ACG` 1, `CGT` 1, `CGT` 1, `GTA` 2 | 537 | Refused, because a k-mer stands twice |

The last row shows that a seal has two halves. The tally shows that the table holds the right multiset. A check of its *form* shows that it is the one permitted way of writing that multiset.
Together they admit exactly one string of bytes, so the result is the same, bit for bit, as one honest machine's.

A liar who wants the second row to pass must find changes whose values cancel, and it knows none of the values. Here it would succeed by luck once in some hundreds of tries. The real values are
AES-128 of the k-mer, and the sums have 128 bits. A failed try costs the liar its account.

Notice that nobody checked the mappers. If the table is right, it does not matter what happened on the way. If it is wrong, the notaries keep a tally for each pair of mapper and reducer, and so can
tell whose piece was false. They then run that one task themselves, and convict whoever signed a different output. A broken seal alone convicts nobody.

The tally is a **keyed multiset hash** (Clarke, Devadas, van Dijk, Gassend and Suh, Asiacrypt 2003). Checking sorts and aggregations by such sums is due to Blum and Kannan (*Designing programs that check their work*, 1995),
and Hübschle-Schneider and Sanders (2018) did it for distributed batch jobs, against accidents. We add the secrecy and the canonical form that an adversary calls for.
[kmer-seals](kmer-seals.md) has the real items and forms, and [user-seals](user-seals.md) the same for users' own programs.

## What else we considered

| Approach | Why not |
|---|---|
| Replicate until a host has earned trust (BOINC's adaptive replication; Sarmenta's credibility, 2002) | It bounds the rate of errors, and we must bound their number at none. A patient liar earns the trust first. |
| Plant tasks whose answers are known (Golle and Mironov's ringers, 2001) | It catches workers that skip the work, and not one that does it all and changes a byte. |
| Commit to a Merkle tree, and sample its leaves (Du et al., 2004) | It is sampling again, only finer. We keep its commitments. |
| Replicate, and let a referee bisect disputes (Canetti, Riva and Rothblum, 2011; Truebit) | It needs one honest replica of every task, which is the table above. It would make disputes cheaper, but those are rare. |
| Deposits that make lying unprofitable | Volunteers are not paid, and neither vandals nor bad memory respond to incentives. |
| General proofs of computation (SNARKs and STARKs) | Proving costs thousands of times the computation or more. Seven plain runs are far cheaper. |
| Trusted hardware | Few home PCs have it, and its owner has physical access. |
| Let other volunteers check the seals | The checkers could collude, and would need the secret. That brings back the table above. |
| A public multiset hash, so that nothing is secret | It needs an elliptic curve or a very long vector for each item, at about a hundred times the cost of one AES block. |

We did not build these. Only full audits and sampling exist beside seals, so that [the benchmarks](../contributing/measuring.md) can compare them.

## Why audits are still there

- **A seal comes late.** One false mapper can spoil the table of every reducer. An audit or a [spot check](spot-checks.md) of that mapper costs a thousandth of redoing them.
- **Not every program conserves something.** A stage with no seal has every task audited by several accounts, and its receipt states the remaining risk.
- **A user's seal may be unsound.** An audit that contradicts a sealed output is how the grid finds that out.

## What it costs, and what we guessed wrong

- **The notaries are trusted outright.** A subverted one can forge anything. They are few and the operator's own, as BOINC's validator is.
- **Both the key and the tallies must stay secret.** In a trial, five leaked tallies were enough to forge a table by lattice reduction.
- **Every sealed byte crosses the operator's link,** including the k-mers seen only once, which the result leaves out. At full size that link is the bottleneck.
- **We expected the check to cost a quarter of the job.** A first trial took 10 ns a k-mer, against 41 for counting. Then our own counter became three times as fast,
  and moving the bytes turned out to cost as much as tallying them. The trusted side now spends [0.8 of the CPU](kernel-cpu.md) of computing the answer.
  Seals save machines only where the kernel is much heavier than its check, as in [the kinship example](kinship.md).
