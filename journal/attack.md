# An attack from the documents and the code

A review by somebody who had written none of it, playing colluding workers with many identities, a stranger, and a
client with a narrow token. It was made by reading. Each attack that worked was then mounted in a test, seen to
succeed, and fixed, except where this page says otherwise. Results from `assay-sim` are simulated.

No way was found to finalize a wrong Tidewater result, for a worker to have an honest one convicted, to lose an
acknowledged job, to get in without papers, or to leave the sandbox. **What broke was progress:** one worker could
fail a job, or hold it up for ever, and never be convicted. The simulated liars had all misbehaved *within* an
attempt. None had misused its session, and the scheduler believed too much of an inventory.

## What worked

| Attack | Effect | Fix | Test |
|---|---|---|---|
| A table whose first count wraps to 0. It takes 127 particular bits, so random damage had never found it. | `ilog2(0)` panics in the seal. Notaries give up 26 times, and **the job fails**. | The decoder rejects it. In depth: a panic in a seal is a broken seal; an output that notaries cannot read is judged after 13 tries; no job fails over a task whose inputs may yet be replaced. | `counts.rs`, the first in `sim/tests/attacks.rs`, and the notary's `seals.rs` (written with the fix) |
| Withhold an output, and rejoin every second. | Each inventory makes it available again, calls off its restoration and wipes out the complaints: **a stall for ever**. | A new claim to hold an output is believed 3 times a task. | `attacks.rs` |
| The same, by showing a spent ticket and answering again. | The same. | A leader adopts only earlier leaders' tickets, each once. | `attacks.rs` |
| Commit a table 1,000 times too large, and serve it just too fast to be complained of. | A notary's patience grew with the claimed size: 1 TB bought 2.5 years. | Sizes count up to 4 shares of the job's input, or 64 MiB. Once half a stage is read, patience follows those reads. | `attacks.rs`, two tests |
| Be drawn for a full audit, then keep displacing one's own session. | The account is always about to return, and the audit waits **for ever**. | One absence is waited out. | `attacks.rs` |
| List 200,000 invented jobs in an inventory. | As many replies. Two such lists at once outrun a gateway's queue of 250,000, which breaks its link. (The replies were counted; the break was not staged.) | 64 replies an inventory. Repeated tickets are struck out before their signatures are checked. | `attacks.rs`; the tickets have none |
| Claim every task's output before it exists, and report it dropped, five times. | Every task has "failed" five times, and **the notaries run the whole job**. | A claim must name the ledger's root, and is counted as above. | `attacks.rs` |
| Sign the true root, and attach another table. | A dispute, so a notary's run, and no conviction: the root was true. | Only the root's own table is evidence. Any other makes the answer stale. | `ledger/tests/rules.rs` |
| Have mappers caught in turn while a notary judges a reducer. | Its findings go stale, and 29 of them fail the job. | A finding that was overtaken by a replaced output is not a failure. | none: by reading only |
| No attacker: a scratch disk changes a sorted run. | An honest worker signs a wrong root, or a notary convicts one. | Runs are checked as they are read back. What that costs a spilling sort was not measured. | `sorter/run.rs`, written with the fix |
| No attacker: a pardon is delayed in a frozen coordinator. | It lifts a later suspension. | It carries the number of convictions that the operator saw. | `rules.rs`, written with the fix |

Afterwards three workers misused their sessions at random, up to ten times a second each: rejoining, replaying
tickets, claiming and dropping outputs, and complaining of everybody. All 3,000 seeds finalized rightly; 200 run with
the tests. With the limit on claims taken out, seed 123 is the first to stall.

Two wrong turns on the slow table. After the cap on sizes the job still stalled: the restoration was hedged, and the
dripper, whose inputs were at hand, won the race. Sending the task straight to a notary made both tests fail, as the
notary then had to fetch the mappers' pieces, from the same dripper. Now a task that has kept a notary waiting is not
raced for merely lagging.

## What works still

None of these was mounted. The [threat model](../docs/threat-model.md) now owns up to them.

- **Full audits are weaker than their formula.** Each convicted account frees its unaudited tasks for another try.
  A holder could also feed an honest auditor by the drop, and so have its seat drawn again: a factor of `d + 1`. That
  has since been closed: an auditor that is late with inputs from workers is replaced by a notary. The price, by
  arithmetic, is that 2% of stalling accounts can put 8% of tasks on the notaries at `d = 4`, against 0.4% before.
- **Work is placed by identity.** Only draws and failures go by account, so free identities can attract most first
  tries, and five stalling accounts can put a task on a notary.
- **An auditor can learn the root** if its machine also reads that output for another task. A lazy one counts as hostile.
- **Tickets last as long as their job,** even after a conviction.
- **Floods.** 768 connections that are slow to read fill an HTTP server (idle ones did too, and now make room within
  two seconds; without that, its test fails); a worker's allowance starts afresh with each session; a fast
  liar can pour a huge table onto a notary's disk; complaints by two accounts cause 16 restorations a minute.
- **Submitters are not kept apart.** Any of them can cancel any job.
- **A module is not stopped** when its attempt ends, until it writes 256 KiB or runs out of fuel: ten minutes at worst.
- **A notary with the wrong tally secret** refuses to start only if the fingerprint beside it in its configuration
  differs. One that does start cannot pass a lie or convict anybody, since its
  tallies have other names, but it cannot seal shards of tables that the others sealed, nor they of its.

## What failed

| Attack | What stops it |
|---|---|
| Change a byte that no tally covers: a header, padding, a piece boundary, a spectrum, a degree, a hash. | The seal writes the output again from what it decoded, and compares every byte of every piece. |
| Make a k-mer weak, or move it to another piece or bucket. | The witness is tallied too, the bucket is in the item, and pieces are cut by the re-encoding. |
| Give a shard another spectrum. | Its lines are items, implied by the proven table. |
| Have a lying mapper's piece make honest reducers differ, by way of the secret hash factors or the room. | Ties are broken by the k-mer alone; a collision only ends a stretch early; every overflow is one of a sum, whatever its order. |
| Send a piece that tallies rightly and is still rejected, so that a seal breaks with nobody to blame. | Diagnosis and reducer share one decoder, and equal tallies bound the weights. |
| Get a proof carried over to another root, or a listing of replaced outputs. | Findings name their root, key round and revision. A replaced output loses its seal. |
| Convict a worker for a run on inputs that were then replaced. | Testimony is struck off when a piece changes, and a notary does the comparing of tables. |
| Make a runner sign a manifest that it did not read, or a copied output as its own. | No news is taken between the last piece and the manifest. Only its own runs are remembered. |
| Lie about a piece's length. | The tree's last chunk pins it. |
| Vouch without being drawn, twice, or for one's own account. | The ledger counts drawn accounts only. |
| Have the store delete a running job's input, or a result. | Only a linearizable word that the job has ended deletes, and the listing is saved before it can be said. |
| Use another's ticket, a pass for another job or use, or a read token to write. | Bearers are bound to the connection's key, and a handler cannot get the ledger without naming a scope. |
| Add, link or edit a file in a result, or its receipt. | One encoding, a pinned listing, and a walk of the folder. |
| Write a module that ends differently on two hosts. | No floats, threads or imports; depth and fuel are counted; a host's refusal is never shown to the module. |

Not reviewed: `replica` (it has its own model check), the FASTQ parser and the vectorised scan, the dashboard's page,
and the insides of wasmtime and iroh.
