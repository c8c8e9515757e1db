# Three questions about the shuffle

- **Problem.** The shuffle moves most of a job's bytes, over home uplinks, while workers leave. We had to choose how to survive lost outputs, who starts a
  transfer, and how many mappers to use.
- **Decision.** Regenerate a lost output instead of keeping replicas. Let reducers pull pieces as soon as they exist. Keep 2,000 mappers at full size, and audit
  every one.
- **Result.** On real processes a job took 36 to 38 s with regeneration, and 40 to 45 s with replicas. Simulated at full size, pulling took 3.6 hours and
  pushing 4.3.
- **Status.** Partly replaced. Regenerating and pulling are current. [Spot checks](spot-checks.md) replace the audit of every mapper, and
  [slowness.md](slowness.md) changes when reducers start and how many tasks the planner makes.

`T` is a job's time with no checks, liars or churn. [measuring.md](../contributing/measuring.md) describes the benchmarks.

Figures marked *simulated* come from the real ledger and scheduler with modelled links. They were taken with the
sizes first assumed (0.9 bytes a base across the shuffle, 0.22 in tables), one seed each at full size; the formats have
since become smaller. Real figures are from `assay lab bench home` on 32 quiet cores, three seeds, sealed, with liars
and churn.

The model has since gained readers that give up on a slow holder; [full-size.md](replaced/full-size.md) has the later figures.
Both losing designs are in commit 2ee3c20, and were removed in the next.

## Regenerate lost output, or keep spare copies?
**Regenerate.** The other design copies each mapper's output to an idle worker whenever it has fewer than two holders.

| | Regenerate | Spare copies |
|---|---|---|
| `home`, real, seconds | 36.6, 38.4, 36.4 | 44.8, 39.7, 42.7 |
| Full size, simulated, hours | 3.6 | 45 |
| Bytes between workers, simulated | 11.4 TB | 80.8 TB |

A mapper's output is two to three times its input. Copying it takes that much from a home uplink, the one that its
2,000 readers are queueing for; regenerating it takes the smaller input down a home downlink, five times as fast.
And the copy is made for every loss, needed or not. A spare that is *regenerated*, and only near the end, [does pay](replaced/tail.md).

Do not believe the 45 hours. The simulator serves each link strictly in turn, so one copy blocks all readers behind it,
where a real link is shared; it made `home` 5 to 19 times slower too, against 1.17 measured. It is right only in
sign.

## Pull or push?
**Pull, starting early.** Reducers are placed as soon as one mapper has committed, and hear of the others in bulletins.
So pieces already travel as they are made, which is what pushing is for. What remains of the difference is who chooses
the sender. Pushing was built only in the simulator: the first holder sends every piece at once.

| Simulated | Pull | Push |
|---|---|---|
| `home`, seconds | 45, 42, 45 | 56, 44, 53 |
| Full size, hours | 3.6 | 4.3 |

A reader can use the auditor's uplink when the producer's is slow. A pusher cannot, and must also be told where each
reducer has moved.

## 2,000 mappers, or more?
With 2,000 mappers the shuffle ends with the slowest of 2,000 uplinks, while 23,000 stand idle.

| Simulated, hours | 2,000 × 2,000 | 8,000 × 2,000 |
|---|---|---|
| Unchecked, `T` | 3.3 | 1.5 |
| Sealed, with liars and churn | 3.6 | 3.1 |
| Price of trust | 1.07 | 2.1 |

**The 2,000-wide price is flattered by a slow `T`.** Widen the shuffle and `T` halves, but the checked job gains only a
seventh, because it then waits for the notaries: they send the input three times (once to the mapper, and twice to
auditors once the stage has seen five convictions), 7.8 TB over 10 Gbit/s. Four times the pieces for a seventh of the
time did not seem worth making the default; `--mappers` is there for a grid with a wider link. A two-level shuffle was
not built. It sends every byte over a home uplink twice.

[Spot checks](spot-checks.md) have since taken that load off the link, and the answer stands: 8,000 mappers finish the
checked job in 1.65 simulated hours against 1.66, with `T` at 1.12 against 1.44.

## Is auditing every mapper worth it?
We guessed not: the seal catches a lying mapper anyway.

| | Every mapper audited | 3% of all tasks |
|---|---|---|
| `home`, real, seconds | 36.6, 38.4, 36.4 | 37.6, 37.1, 37.7 |
| Trusted bytes for each FASTQ byte | 0.37 | 0.28 |
| Full size, simulated, hours | 3.6 | 8.2 |
| The same, work redone for lies | 0.6% | 240% |

With four liars who spoil a piece or two, it is a draw. With forty who spoil every piece, each that survives to the seals
costs a whole round of reducers, and the guess is badly wrong.

All this was later [replaced by spot checks](spot-checks.md). Until then, mappers got a second auditor only after five convictions in their stage, not after one as first planned. With 2% of
accounts colluding, five caught liars mean a one-in-ten chance that another drew a friend; with one, it is one in
fifty, and not worth reading the whole input again.
