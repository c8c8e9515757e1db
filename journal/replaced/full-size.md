# 20 TB on 25,000 PCs, simulated

- **Problem.** We cannot run 20 TB on 25,000 PCs, but needed to know how long that job would take, and what the checks would add.
- **Decision.** Run the real ledger and scheduler in virtual time, against a model of the workers and their links.
- **Result.** Simulated, the job took 1.56 to 1.67 hours without its upload, or 1.06 to 1.12 times as long as with no checks. That ratio flatters the design,
  since the unchecked job was itself slow.
- **Status.** Replaced. [The scheduler](../slowness.md) and [the model of the network](../simulated-network.md) have both been rewritten, and
  [slowness.md](../slowness.md#figures) has later figures.

`T` is a job's time with no checks, liars or churn. A job's *floor* is the time that its bytes need on the grid's links, with no overhead. A *leg* is one of the
runs that a benchmark compares.

This records an earlier scheduler and a kinder model of the network, without the upload. [slowness.md](../slowness.md#figures) has the present figures.

**Every figure here is simulated,** except real time and the ledger's stall. The ledger and the scheduler are the real
ones; runners, links and bytes are a model.

    assay lab bench tidewater --seed N [--in-turn] [--mappers 8000]
    assay lab bench tidewater-4x --seed N

| | Seed 11 | Seed 12 | Seed 13 | Liars in turn | 8,000 mappers | Four times the size |
|---|---|---|---|---|---|---|
| Hours, sealed | 1.59 | 1.67 | 1.56 | 1.61 | 1.48 | 3.22 |
| Hours, unchecked (`T`) | 1.42 | 1.50 | 1.46 | 1.42 | 0.98 | 3.17 |
| Price of trust | 1.12 | 1.11 | 1.06 | 1.13 | 1.50 | 1.02 |
| `T` over its floor | 2.2 | 2.3 | 2.3 | 2.2 | 1.5 | 4.9 |
| TB between workers | 8.5 | 8.2 | 8.5 | 8.5 | 9.0 | 38.3 |
| of which relayed | 1.7 | 1.7 | 1.7 | 1.7 | 1.8 | 7.7 |
| TB from notaries | 5.9 | 6.0 | 5.8 | 5.9 | 5.4 | 23.8 |
| TB to notaries | 1.5 | 1.5 | 1.6 | 1.4 | 1.6 | 6.4 |
| Redone for churn, slow holders and extra replicas | 23% | 32% | 26% | 24% | 123% | 20% |
| Redone for lies | 0.6% | 2.1% | 2.5% | 0.0% | 11.1% | 2.6% |
| Convictions | 144 | 156 | 165 | 9 | 202 | 604 |
| Longest stall for a conviction, real ms | 0.6 | 0.6 | 0.8 | 0.3 | 1.0 | 0.7 |
| Real seconds, on a very busy machine | 150 | 181 | 159 | 168 | 304 | 594 |

No run put a tainted piece under its root. Only the liars that were given a task in their stage could lie, and each tells
the lie that [spot checks](../spot-checks.md) suit least. "In turn" wakes the next liar when the last is convicted or idle. The job
ends long before all 500 have had their turn, so it is one strategy, and not a proven worst.

**Do not take comfort from the price.** `T` waits for the slowest of 2,000 uplinks, and is over twice its floor, while a
sealed run's auditors are second holders. With 8,000 mappers `T` is nearer its floor, and the price is 1.5. The hours are the figure to
trust: half an hour for the input to leave the notaries, half an hour for the last mappers' uplinks, and the rest for tables
and shards to reach the notaries, with the rounds that churn adds at the end.

[Extra replicas](tail.md) buy time with volunteers' CPU. Before them the usual plan took 1.66 to 1.70 hours and redid 12 to 14%. With 8,000 mappers it took
1.65 hours and redid 42%; replicas alone made that 1.45 and 88%, and we have not traced the rest of the 123%.

## How far to trust the model
`assay lab bench home-simulated` gives `T` of 30.0 to 30.5 s and a sealed run of 39.1 to 40.6 s: a price of 1.31 to 1.34.
[Real processes](../runs/baseline.md) take 33 to 34 s and 43 to 47 s: 1.30 to 1.36. So the model is **about 10% too fast** in both legs, and has the
price about right. The model charges for dials and headers, but has no upload, no requests
and no loss, and shares a link in turns of 4 MB. Its bytes for each base are those of 1 Gbase; buckets at 20 TB are far
fuller, and their size and speed were not measured.

## The first version
It took 2.37, 2.91 and 2.38 hours, with `T` at 1.8, and with 8,000 mappers its price was 2.16. It sent 11 TB from the notaries, and redid
31% to 48% of the job for churn and 31% to 96% for lies. Not all of the gain is the grid's: that model served each link
strictly in turn, and its tables were half as large again as the real ones. With the model held still, at a fifth of
full size, one change took the sealed run from 107-115 minutes to 91-111, and `T` from 82 to 70: **the copy of a slow holder's output is no
longer cancelled.** A holder that readers had reported as slow was blocked for 20 s, a copy was ordered, and when the 20 s were
over the order was cancelled, before its input had even arrived.

## What the first version taught
- **A conviction stalled the ledger for 85 to 250 ms,** and 2.2 s at four times the size, on a busy machine. It visited
  every task. An index of tasks by account made it single milliseconds.
- **The first model had readers that never gave up** on a slow holder. `T` was 2.8 to 3.6 hours, and the price
  0.7 to 1.2. Real readers complain after two minutes of a slow transfer, and the output is made again elsewhere. With that
  modelled, `T` nearly halves, and "redone for churn" goes from 2% to 40%: most of it is moving work off slow uplinks,
  all of a holder's outputs at a time. We blamed that, wrongly: at full size a holder has one output.
- **Mappers' audits come too late.** Notaries serve producers first, so the second round of audits ends after many
  reducers have. A liar caught then costs those reducers again, which was the 31% to 96%. Spot checks won
  it back.
- **Keeping a table's 200 readers on its holder gained nothing** (commit f76276f, removed in the next): sealed runs were 4%
  shorter, `T` 16% longer, and more outputs were regenerated.
- **One stall was the model's own.** Seed 6499's readers kept leaving a slow holder for one that had already failed them.
