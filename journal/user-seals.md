# Seals that users write

- **Problem.** Only the k-mer job had seals. Any other pipeline was replicated, at 7.8 runs a task with liars about.
- **Decision.** A stage can bring a seal in WebAssembly: tallies that it conserves, or a check against its inputs. Notaries run it
  with write-only accounts, and the ledger fails the job on evidence that it admits two outputs, or none.
- **Result.** The word count in 101 tasks, with 1 liar among 50 workers, went from 7.02 runs a task (worst of three 7.06) to 1.06 each time.
  With no audits and five of six workers colluding, every stage of the word count comes out right.
- **Status.** Current.

## The interface

The first sketch copied the built-in `Seal` trait: one function for an input part, one for a mapper's piece, one for an output, and
what that implies for the next stage. That is four, and ties each stage's seal to its neighbour's format. It became two. **`implies`
tallies one input of its own stage, and `tally` tallies the output.** The engine chooses when to call `implies`: during the upload,
while it seals the producer, to trace a broken seal, or on pieces from the store if the producer was only audited. So a sealed sort is a
module that can follow any stage.

**No prime field.** Freivalds' test is usually stated modulo a prime, which would have needed a second kind of tally, and a range check
on every cell that authors would forget. It works modulo 2¹²⁸ too. An error below 2⁶⁴ has at most 63 factors of two, so with 53-bit
secrets a bilinear form of it vanishes about once in 2⁵². Both kinds then share accounts, storage and code. WebAssembly has no wide multiplication,
so the host call takes whole dot products.

**Where a check gets its inputs.** A new duty that fetches both inputs and output from workers would have doubled the cases in
the scheduler, and let a holder stall a proof. Instead a notary saves such pieces in the store when it reads their producer, which
then counts as proven only once they are there. The scheduler changed by one line. The price is that those pieces are
copied like results, so `check` suits small inputs, and `tally` large ones.

## Noticing an unsound seal

The obvious rule is: fail the job when a notary's run contradicts a sealed output. **That lets two liars fail any job.** One spoils a mapper's
piece, and its friend signs the *true* table for the false input. The seal rightly holds, an audit dissents, and the notary,
on the false input, gets something else. So the rule is narrower: the notary's output takes the place of the sealed one, and the job fails
only if *that passes too*. If it does not, the usual search finds the mapper.

Two more ways to look unsound had to be closed. A witness need not be unique, so only the other pieces are compared. And a seal that was held
against an audited stage's output is checked again if that output is overturned, where the built-in seals were final.

**A wrong guess: that audits would go on as they are.** They were dropped as overdue once a seal had spoken, which in a job's last stage is at
once. Audits are the only thing that can expose a seal that accepts too much, so for users' seals an audit that was drawn is now seen through.

A seal that refuses a notary's own output gets a second key first, as the built-in ones do, since a notary may have slipped. A spot check that
fails an honest mapper counts the same way. Otherwise such a seal would have the notaries run every mapper.

## What a seal can leak, and cost

It cannot read an account or an item's hash. It must see the random words, so every way out is a channel for them: the reason for a refusal, the
log, which trap it hit, and the number in "asked for N bytes of memory". Listing those would miss one. All calls go through one function, which replaces
every failure by one of two fixed sentences. The verdict and the time remain, and can tell only that job's random words.

Fuel is not the author's to choose. It is 1,000 a byte, shared by all the runs of one finding, since an allowance for each run would be multiplied
by 65,536 consumers. Memory is charged too, as one instruction can touch a fresh page. Side inputs earned fuel at first, until we saw that one upload then bought ten minutes
of a notary for every one-byte part. Not bounded: a tiny part still has a tally stored for each task of the next stage, as in the k-mer job.

## A seal's fuel is bounded for the job

[An attack](runs/attack.md) showed that the bound above held for one finding only. Each piece earned 5 million units even if it was empty, so a shuffle of 2,000 by 2,000 bought
2.2 core-hours with one byte of input. Nor did cancelling the job stop a seal that had begun.

| Option | Why not |
|---|---|
| Empty pieces earn nothing | Pieces of one byte do the same harm. And 4 million tasks, with no pieces at all, would still get 0.1 s each. |
| Only bytes earn fuel | An honest seal needs 200,000 units just to open a piece. `assay pipeline check` on a small input would refuse it. |
| A running total for each job, kept by the notaries | The verdict would depend on which notary saw which outputs first, so a refusal could not be reproduced. |
| **One fixed amount for a job, divided among its tasks and pieces** (chosen) | It follows from the pipeline alone. Jobs of up to 256 tasks and 16,384 pieces notice almost nothing. |

That job now gets 2³⁷ units in all, where it got 2 × 10¹³, and starting a run costs 100,000 of them. The price is that an honest shuffle of that width must average about a
kilobyte a piece. Input parts keep their fixed 0.1 s, since nobody knows during an upload how many will follow.

A notary now hands each seal a flag, which is set when the attempt or the upload's request is dropped. Kernels were already stopped that way, but no test showed it on real processes.
The two tests `other_jobs_go_on_beside_an_endless_...` do for both. They were one test, with two workers, in which the job beside an endless *kernel* took about 150 s and once over 600. The endless task was late, so its rival took the second worker, and the other job waited for the fuel to run out. A worker does not pause a kernel, so one such task can hold five workers before a notary gets it. That test is kept, and the second has six workers and requires that no fuel has run out. A seal was not preempted then, so one job could hold all of a notary's cores [for hours](third-pipeline.md#attacking-the-bounds-on-a-seal). [Now it is](fair-cpu.md).

## Helping the author

The commonest hole needs no help from the author: a seal that has not read an output to its end has refused it. For the rest, `assay pipeline check`
makes 14 kinds of change with no knowledge of the format. Flipping bits is not enough, because any tally catches that. The holes are in
*form*, so the useful mutations keep the multiset: swapped neighbours, a record of weight zero, a count split in two. For a mapper's piece, a change that
tallies is a flaw only if the reducer's output then differs.

**Tests seen to fail** when we broke what they guard, one each: no rule about two outputs; the obvious rule; witnesses compared; a failed spot check ignored; a seal that outlives its
audited input; proof before storing; audits waived; a seal's reasons let out; unread bytes allowed; its memory not capped; seals left unnamed; sums of 64 bits.

## Side inputs

They are attachments, like the modules, so they needed nothing of the scheduler. **At first workers did not share them.** Asking the holders of a task's inputs would have been easy, but those
are the uplinks that a shuffle is short of, and at a job's start nobody has a copy. [Idle volunteers now seed them](prefetch.md) during the upload.
