# Lineage without pieces in the ledger

- **Problem.** A lie that spoils 3 pieces should cost only the 3 reducers that read them. But the ledger is too small to record a shuffle's 4 million pieces.
- **Decision.** A commitment names the current roots of the task's inputs, and the ledger keeps no history. When an output is replaced, a notary signs the list
  of pieces that changed, and only their readers are redone.
- **Result.** One invariant holds: every worker whose signature the ledger keeps for a task signed for the pieces that its inputs hold now. The price is that a lie told on false
  inputs goes unpunished.
- **Status.** Current, in [`ledger/work/replace`](../crates/core/ledger/src/work/replace.rs) and [`ledger/work/lineage`](../crates/core/ledger/src/work/lineage.rs).

## The problem
A lie in 3 pieces must cost 3 reducers, yet the ledger may not know the 4 million pieces. And a dispute must be settled
from exactly the inputs that the accused signed, although those inputs can be replaced while the dispute is open.

## Options
1. **Pin piece hashes.** Each commitment signs the hash of the list of pieces that it read. This is the natural
   identity of a task, but the ledger cannot check that hash without the piece tables, so every commitment would need
   a notary to vouch for its manifest: a round trip for each of 400,000 tasks.
2. **Pin roots, and keep a history.** Sign the producers' roots, and keep old roots so that old disputes can be
   replayed. Checkable in the ledger, but a notary would have to rerun a task on a convict's withdrawn bytes, which
   nobody is obliged to hold.
3. **Pin roots, keep no history.** Chosen. A manifest is the hash of the producers' current roots. When a root is
   replaced, the notary that stores the new table also compares it with the old, and signs the list of changed
   pieces. The ledger removes every signature from the tasks that read those pieces, and leaves the other readers alone.

Options 1 and 2 were rejected on paper; only 3 was built. It gives one invariant that is easy to check by reading:
everyone listed on a task signed for the pieces that its inputs hold now. The price is that a liar whose inputs were
themselves a lie goes unpunished for that task.

## What follows from it
- A conviction voids only the liar's own outputs. Taint moves one step each time an output is redone *and differs*.
  A convict's honest outputs are redone, come out the same, and cost nothing downstream.
- A first run, an audit, a rival's run and a run that restores a lost output are one thing to the ledger: an answer, which becomes the output, agrees with it,
  or dissents.
- Proof is derived, not recorded. `proven` is recomputed from the task's evidence whenever that changes, so taking back
  a convicted auditor's word takes back all that rested on it, with no code of its own. The weakened modes of the lab
  need none either: "no checks" is a full audit with no auditors.

## Where this departs from the first plan
- **A mapper whose piece does not tally goes straight to a notary.** The plan was to audit it first. But
  the tally is already certain, an audit could draw a friend, and the conviction needs the notary's run anyway.
- **Workers run summarize, and a notary runs it again.** It costs a few milliseconds, and no stage is special.
- **Intermediates are kept until the job ends.** A lost table needs every mapper's piece until the last graph task is
  proven, which is within seconds of the end. (A worker that is short of disk is now told to delete outputs that are redundant.)
- **An agreeing auditor is not asked to prove that it has the bytes.** If it has not, it is one more holder that fails
  to serve, which has to be handled anyway.

## Where branches meet

The test that seals catch a lie at no more than its lineage failed in 35 of 240 runs, 16 at a time, always with the summary
redone more than once. Taint spreads one step at a time, so the summary could be redone after one graph task while another's
reducer was still at work. Now a stale task that has several inputs, and is not a reducer, waits until no earlier stage has an output to redo. The same test, unchanged,
then failed in none of 240.
