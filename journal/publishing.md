# Publishing a result, and what work is worth

- **Problem.** The public page never showed a result, so there was nothing to cite, and volunteers never saw what they had made. Credit counted tasks: in an independent
  trial a k-mer job gave about 90, and a user's pipeline gave 13 for several times the computing.
- **Decision.** The ledger records that a job is published. Coordinators pass its files from the notaries to strangers, under one rate limit. Credit is in points that follow from the job's plan.
- **Status.** Current. The code is [`coordinator/http/published`](../crates/nodes/coordinator/src/http/published.rs), [`ledger/publication`](../crates/core/ledger/src/publication.rs) and
  [`ledger/credit`](../crates/core/ledger/src/credit.rs). The options below were reasoned about, and not measured. No full-size result has been published.

## How the bytes reach a stranger

| Option | For | Against |
|---|---|---|
| Give strangers a capability, as a client gets | Almost no code | Browsers do not trust the notaries' certificates. A capability outlives unpublishing by 15 minutes. Strangers would compete with workers for the notaries' link. |
| Copy the result to a public bucket | Any bandwidth, at a price | Most grids have no bucket. An operator can still do it, since a receipt verifies anywhere. |
| **Pass the bytes through a coordinator** | One origin and certificate. One place that limits the rate, and cuts downloads off. | Coordinators had never touched job data. It is slow, on purpose. |

A whole result is a tar archive, made as it is sent, so that a reader needs no assay program to get it, and only `result verify` to check it. It cannot be resumed.

The receipt lists every file, and at full size that is 400,000. Making it for each request would let a stranger spend 100 MB with one line of HTTP, so each result is opened once,
and shared by its downloads. The listing's bytes pay the rate limit too: otherwise two results, asked for in turn, would drain the notaries at full speed.

A kernel chooses a result's bytes, and the page's origin is also the dashboard's, which holds tokens. So every file is an attachment, with a sandbox policy.

## Who publishes

A citation must not rot, so a published result is exempt from retention. If submitters could publish, that would let each of them switch the operator's retention period off, and put their
words and files under the project's name. So it takes an operator. Withdrawing harms nobody else, so the owner may do that.

## Do the tests guard it?

We broke twelve guards in turn, and a test on real processes failed each time: that a job is published, that only a whole id finds it, that it is finalized, that it is not deleted, that publishing takes an operator,
that withdrawing takes the owner, the check of the title, the refusal to delete, the exemption from retention, serving files as attachments, the limit on the rate, and cutting downloads off.

## What work is worth

| Measure | Why not |
|---|---|
| CPU time, or fuel used | Only the worker knows. A seal checks the output, and not what it cost. BOINC's claimed credit had this flaw. |
| Bytes of output | Pays nothing for a search with a short answer. A worker chooses a witness's size. |
| The scheduler's measured times | Soft state, and a slow worker would earn more. |
| **Declared fuel, or the input's size for a built-in stage** | Chosen. It is a ceiling, so a careless submitter overpays. The rate between the two, a second for a megabyte, is a convention. |

The old count paid every signer of an output, also one that had made it again after it was lost. So a worker could have gained by losing its outputs. Points go only to the producer and the drawn auditors.
The price is that an honest spare run earns nothing.
