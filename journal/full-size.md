# 20 TB on 25,000 PCs, simulated

**Every figure here is simulated,** except real time and the ledger's stall. The ledger and the scheduler are the real
ones; runners, links and bytes are a model.

    assay lab bench tidewater --seed N [--in-turn] [--mappers 8000]
    assay lab bench tidewater-4x --seed N

| | Seed 11 | Seed 12 | Seed 13 | Liars in turn | 8,000 mappers | Four times the size |
|---|---|---|---|---|---|---|
| Hours, sealed | 1.66 | 1.67 | 1.70 | 1.73 | 1.65 | 3.50 |
| Hours, unchecked (`T`) | 1.44 | 1.51 | 1.53 | 1.44 | 1.12 | 3.17 |
| Price of trust | 1.15 | 1.10 | 1.11 | 1.20 | 1.47 | 1.10 |
| `T` over its floor | 2.2 | 2.3 | 2.4 | 2.2 | 1.7 | 4.9 |
| TB between workers | 8.4 | 8.0 | 8.4 | 8.3 | 8.0 | 38.0 |
| of which relayed | 1.7 | 1.6 | 1.7 | 1.7 | 1.6 | 7.6 |
| TB from notaries | 5.3 | 5.4 | 5.3 | 5.3 | 4.8 | 23.9 |
| TB to notaries | 1.5 | 1.5 | 1.6 | 1.4 | 2.5 | 6.2 |
| Redone for churn and slow holders | 14% | 14% | 12% | 14% | 42% | 19% |
| Redone for lies | 0.8% | 1.1% | 2.7% | 0.1% | 16.1% | 1.7% |
| Convictions | 153 | 148 | 180 | 12 | 195 | 566 |
| Longest stall for a conviction, real ms | 0.4 | 0.6 | 0.5 | 0.2 | 0.8 | 0.7 |
| Real seconds, on a busy machine | 56 | 87 | 67 | 85 | 132 | 325 |

No run put a tainted piece under its root. Only the liars that were given a task in their stage could lie, and each tells
the lie that [spot checks](spot-checks.md) suit least. "In turn" wakes the next liar when the last is convicted or idle. The job
ends long before all 500 have had their turn, so it is one strategy, and not a proven worst.

**Do not take comfort from the price.** `T` waits for the slowest of 2,000 uplinks, and is over twice its floor, while a
sealed run's auditors are second holders. With 8,000 mappers `T` is nearer its floor, and the price is near 1.5. The hours are the figure to
trust: half an hour for the input to leave the notaries, half an hour for the last mappers' uplinks, and the rest for tables
and shards to reach the notaries, with the rounds that churn adds at the end.

## How far to trust the model
`assay lab bench home-simulated` gives `T` of 30.0 to 30.5 s and a sealed run of 39.8 to 44.1 s: a price of 1.31 to 1.46.
[Real processes](baseline.md) take 33 to 35 s and 48 to 53 s: 1.43 to 1.59. So the model is 9% too fast unchecked and
19% sealed, and **understates the price by 9%**. The model charges for dials and headers, but has no upload, no requests
and no loss, and shares a link in turns of 4 MB. Its bytes for each base are those of 1 Gbase; buckets at 20 TB are far
fuller, and their size and speed were not measured.

## The first version
It took 2.37, 2.91 and 2.38 hours, with `T` at 1.8, and with 8,000 mappers its price was 2.16. It sent 11 TB from the notaries, and redid
31% to 48% of the job for churn and 31% to 96% for lies. Not all of the gain is the grid's: that model served each link
strictly in turn, and its tables were half as large again as the real ones. With the model held still, at a fifth of
full size, one change took the sealed run from 107-115 minutes to 91-111, and `T` from 82 to 70: **a slow holder's relief is no
longer called off.** A holder that was complained of was shunned for 20 s, a second was ordered, and when the 20 s were
over the order was cancelled, before its input had even arrived.

## What the first version taught
- **A conviction stalled the ledger for 85 to 250 ms,** and 2.2 s at four times the size, on a busy machine. It visited
  every task. An index of tasks by account made it single milliseconds.
- **The first model had patient readers,** which never gave up on a slow holder. `T` was 2.8 to 3.6 hours, and the price
  0.7 to 1.2. Real readers complain after two minutes of crawling, and the output is made again elsewhere. With that
  modelled, `T` nearly halves, and "redone for churn" goes from 2% to 40%: most of it is moving work off slow uplinks,
  all of a holder's outputs at a time. We blamed that, wrongly: at full size a holder has one output.
- **Mappers' audits come too late.** Notaries serve producers first, so the second round of audits ends after many
  reducers have. A liar caught then costs those reducers again, which was the 31% to 96%. Spot checks won
  it back.
- **Keeping a table's 200 readers on its holder gained nothing** (commit f76276f, removed in the next): sealed runs were 4%
  shorter, `T` 16% longer, and more outputs were regenerated.
- **One stall was the model's own.** Seed 6499's readers kept leaving a slow holder for one that had already failed them.
