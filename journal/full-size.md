# 20 TB on 25,000 PCs, simulated

**Every figure here is simulated,** except real time and the ledger's stall. The ledger and the scheduler are the real
ones; runners, links and bytes are a model.

    assay lab bench tidewater --seed N [--in-turn] [--mappers 8000]
    assay lab bench tidewater-4x --seed N

| | Seed 1 | Seed 2 | Seed 3 | Liars in turn | 8,000 mappers | Four times the size |
|---|---|---|---|---|---|---|
| Hours, sealed | 2.37 | 2.91 | 2.38 | 2.35 | 2.16 | 4.17 |
| Hours, unchecked (`T`) | 1.77 | 1.83 | 1.82 | 1.77 | 1.00 | 4.62 |
| Price of trust | 1.34 | 1.59 | 1.31 | 1.33 | 2.16 | 0.90 |
| `T` over its floor | 2.7 | 2.8 | 2.7 | 2.7 | 1.5 | 7.0 |
| TB between workers | 12.7 | 15.2 | 15.1 | 11.4 | 26.2 | 54.0 |
| of which relayed | 2.5 | 3.0 | 3.0 | 2.3 | 5.3 | 10.8 |
| TB from notaries | 11.4 | 11.3 | 11.2 | 8.8 | 8.6 | 47.0 |
| TB to notaries | 2.7 | 3.4 | 2.7 | 2.1 | 2.4 | 9.9 |
| Redone for churn and slow holders | 48% | 39% | 31% | 17% | 326% | 29% |
| Redone for lies | 31% | 96% | 89% | 6% | 14% | 1% |
| Convictions | 145 | 158 | 131 | 18 | 200 | 517 |
| Longest stall for a conviction, real ms | 4 | 9 | 4 | 0.3 | 8 | 4 |
| Real seconds, on a busy machine | 262 | 294 | 280 | 283 | 593 | 834 |

No run put a tainted piece under its root. Only the liars that were given a task in their stage could lie. "In turn"
wakes the next liar when the last is convicted or idle; the job ended after 18, so it is one strategy, not a proven worst.

**Do not take comfort from the price.** `T` waits for the slowest of 2,000 uplinks, and is nearly three times its floor.
A price below 1 means only that mappers' auditors are also second holders. With a `T` near its floor the price is over 2,
because the notaries send the input three times or more. That link is the limit at full size.

## How far to trust the model
`assay lab bench home-simulated` gives `T` of 19.4 to 20.0 s, and a sealed run of 31.8 to 35.2 s: a price of 1.6 to 1.8.
Real processes, at the baseline, took 27.1 to 30.0 s and 36.4 to 38.4 s: 1.2 to 1.4. So the model is about 28% too
fast unchecked and 12% too fast sealed, and overstates the price by a fifth. It has no handshakes, no upload, and
serves each link strictly in turn. Its bytes for each base are those of 1 Gbase; buckets at 20 TB are far fuller, and
their size and speed were not measured.

## What it taught
- **A conviction stalled the ledger for 85 to 250 ms,** and 2.2 s at four times the size, on a busy machine. It visited
  every task. An index of tasks by account made it single milliseconds.
- **The first model had patient readers,** which never gave up on a slow holder. `T` was 2.8 to 3.6 hours, and the price
  0.7 to 1.2. Real readers complain after two minutes of crawling, and the output is made again elsewhere. With that
  modelled, `T` nearly halves, and "redone for churn" goes from 2% to 40%: most of it is moving work off slow uplinks,
  all of a holder's outputs at a time. Moving only the one complained of is the obvious next step.
- **Mappers' audits come too late.** Notaries serve producers first, so the second round of audits ends after many
  reducers have. A liar caught then costs those reducers again, which is the 31% to 96% above. Starting the second
  round sooner, or letting auditors read the input from each other, should win most of it back.
- **Keeping a table's 200 readers on its holder gained nothing** (commit f76276f, removed in the next): sealed runs were 4%
  shorter, `T` 16% longer, and more outputs were regenerated.
- **One stall was the model's own.** Seed 6499's readers kept leaving a slow holder for one that had already failed them.
