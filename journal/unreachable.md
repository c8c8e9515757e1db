# Workers that nobody can connect to

- **Problem.** About one PC in eight is behind a symmetric NAT or has no UDP. A relay carried their traffic, and on 150 homes the servers sent over nine times the input.
- **Decision.** Keep reducers off such PCs. Where a reader still cannot connect to any holder of an output, a notary fetches it and becomes one more holder.
- **Result.** Simulated, `homes` has its servers send 1.35 times the input. A job also ends with no UDP at all, and takes no longer if the servers' link has room for three times the input.
- **Status.** Replaced by [passing pieces through](pass-through.md). All figures here are simulated.

## Who gets what
A mapper on such a PC costs the operator that mapper's output, once each way. A reducer on one costs the whole shuffle, because a notary copies whole outputs and every
reducer reads all of them. So the two are treated differently.

- **Reducers** stay on connectable PCs while a quarter of the fleet is connectable, and until two accounts have failed at the task. Otherwise anybody takes them, and everything is forwarded.
- **Mappers** go to anybody if the notaries' links are wider than all the uplinks together. On `homes` that adds 15% to the uplinks, for a quarter of the input in forwarded bytes.
  On a large fleet the operator's link is the scarce thing, and such PCs get work only when no other has a slot. At full size nothing was forwarded.

The scheduler does not know a notary's link. It takes the operator's limit if one is set, and a gigabit otherwise.

## When an output is forwarded
Nothing is forwarded in advance. The scheduler already counts which readers lack each output, and now counts them by kind of NAT. An output is forwarded when one of them can connect to none
of its holders. That one test serves shuffles, other edges, auditors and workers whose address has changed.

An auditor is never drawn again for its NAT, or attackers with open lines would be a larger share of the auditors. In a full audit it gets its inputs through a notary. A *sampled* audit of a reducer is the exception.
With 250 reducers, two jobs in three would draw such an auditor, and forward the whole shuffle for one sample. So that audit is dropped once a seal has proven the table, or a notary runs the one task.

## What went wrong
- Shards were forwarded to the summary's worker and then fetched again for their seals. An output that awaits a seal is no longer forwarded.
- One random seed in a thousand stalled. An output had two holders: a withholder, and an honest one that no reader could reach. Work is redone only when *all* holders are slow, and the second had nothing to be slow at.
  Only holders that the readers can reach now count.
- A forwarded output is of no use until all of it has arrived, and a share that fits its line takes the whole shuffle to send. So on `homes` every reducer finishes at the end, and a lie is found late.
  Giving such PCs 70% of their share made the calm job 7% slower, and the hostile one no faster.

## What is left
A worker that claims an open NAT and lets nobody in is handled as any withholder is. A pair that should connect and cannot is too, so its output is made again rather than forwarded.
Forwarding single pieces would let any PC take a reducer cheaply. It needs the scheduler to know of pieces, which it never has.
