# Planning by what a part holds

## The problem

Every rule about a job's size took a byte of input for four bases. A grouped part holds 6 to 17, and amplicons up to 64. A search for every use of a part's length showed what would go wrong:

| Rule | By a grouped part's length |
|---|---|
| Limits on outputs, and on the k-mers that a task may decode | No longer proven to hold for every honest worker. I expected amplicons to break them. With the old sizes planted, they did not, since repeats are merged before they count. |
| Splits, and the number of graph tasks | Uneven by the parts' ratios, and too few by the mean one. |
| The claim for the result | Too small by that ratio, so acknowledged jobs would wait for room. |
| Deadlines, caps and the sizes that are believed | Too tight by it, so honest work would be redone. |
| Credit | Less for the same work. |

## The design

A part has one more number, its *unpacked size:* a quarter of its bases, and at least its length. So it is the length for every plain part, and for users' pipelines. The notary counts it while it tallies, refuses over 128 MiB, and signs it with [the part's sum](content-sums.md).
It does not depend on k, so a dataset's sizes serve any later job.

**The planner's arithmetic does not change.** It is given unpacked sizes, and parts end at an unpacked size, so a grouped job has the parts, splits, limits and tallies of a plain one. A notary's time and memory for one part are bounded as before.

The coordinator logs the sizes of compressed parts in an order of their own, before the order that lists them. The ledger keeps them for as long as that input.

| By length | By unpacked size |
|---|---|
| Quotas, the input's room, and every transfer of input | Splits, widths and limits on outputs |
| The first guess of a mapper's output, and so the first ETA | The result's claim, credit, deadlines, caps, and the sizes that are believed |
| The order of jobs by size | The first guess of a mapper's time, and its scratch space |

I expected the guess of a mapper's output to need the bases too. It does not: the repeats that shrink a part also shrink its shuffle. In a review's prototype, five kinds of reads shuffled 2.8 to 3.4 times their grouped input, and plain ones 1.4 to 2.5 times. The guess of 4 errs high for both, as it should.

## Other designs

| Option | Why not |
|---|---|
| The size within a part's name | That type is in every message and stored list, and none of those can change while hosts of 0.8.0 run. |
| One ratio for a whole job | Plain parts are sent while the rest is grouped, so one job has both kinds, and early splits would differ by the ratio. |
| The client's word | It would set other people's credit and deadlines, and nothing would bound what a notary decodes. |
| New forms of the orders that extend, finish and submit | Three more variants, each with a conversion, for what one order does. |

## Limits

- Before an upload, nobody knows how far it will shrink. So the room that is asked for at the door is that of plain parts, and the rest is given back at the acknowledgement.
- A client that is written to do so can list compressed parts with acknowledgements that have no contents. Its own job then has no sum checked, and too little time, room and credit.
- The ledger's bound on lists does not count these sizes. They at most double what a list of parts takes.
