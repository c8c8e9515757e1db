# An attack on the new transport, sources, WASI and the backstop

- **Problem.** Release 0.3.0 replaced the transport, and added uploads from several machines, imports from archives, WASI, samples, published results and the backstop. Only their authors had attacked them.
- **Decision.** An independent check read the changes since `4d8dca2`, as a hostile worker, a hostile submitter and a stranger, and wrote a test for what looked weak.
- **Result.** Four faults were found, and are mended. One lost input in silence, and one could have stopped a job. It found no way to make a wrong result final, to convict an honest worker, or to reach a servers' route.
- **Status.** Current. It was one short review, mostly by reading, and it ran no whole grid. What stays open is in [the threat model](../../docs/threat-model.md#what-is-not-guaranteed).

## What worked

Each test named here failed before its mend. It shows the fault in one crate. What would have followed in a grid was read, and not run.

**An archive's file could be left out in silence.** An import takes a file's length from a `HEAD`, and some servers answer every `HEAD` with a length of zero. No range of such a file is ever asked for,
so none of the checks on ranges applied, and the job ran without it. A length of zero is now refused, also for a file that really is empty
(`a_file_is_not_left_out_because_its_server_gives_every_head_a_length_of_zero`).

**A liar's copy could displace a notary's own run.** A runner holds one output for each task. A notary may be forwarding a worker's output while it runs that task to settle a dispute, and the worker decides when the last
byte arrives. If that was just after the run, the copy took its place, and the copy's report was ignored or overwritten. The scheduler then listed the notary as the holder of the truth. Neither the estimates nor the backstop
make an output again that a notary has run and holds, so its readers would have waited until that notary's next inventory, which may never come. The liar needs the same notary for both, and must hit a short moment that it cannot see. It loses its account either way.

A fetched output now displaces only what was there when its attempt began, and not even that while the run which wrote it is still open (`a_copy_does_not_displace_the_output_of_a_run_that_overlapped_it`).
Two other mends were considered. "A copy never displaces a run" is simpler, but a notary's run goes stale when its inputs change, and the notary could then never forward the new output.
Refusing while *any* run of the task is open would have made a new stall: a run that waits for a withheld input keeps the copy failing, and each failure of a notary restarts the backstop's wait.

**Any second signature lifted the cap on forwarding.** The cap keeps unchecked bytes from filling a notary, and applied only to an output with exactly one signer. But a friend that happens to restore the output signs too, and
an answer for replaced inputs has no signer at all. Forwarding also did not wait for the two auditors that must agree before a notary reads an outsized output. Now only a drawn auditor lifts the cap, and an outsized output waits for both
(`a_second_signature_does_not_lift_the_cap_on_forwarding_unless_it_is_an_auditors`, `an_outsized_output_is_not_forwarded_until_all_its_auditors_agree`).

**A submitter could give a k-mer stage a budget.** A runner sets aside the memory that a stage declares, and lets the kernel have up to all that it has, because the sandbox enforces the declaration. The k-mer kernel does not. With a declared
memory of zero, each core's kernel could have taken the memory of all. The declared seconds would also have set the volunteers' points. Such a pipeline is now refused (`a_kmer_stage_cannot_declare_a_budget`).

## What stays open

These were found by reading alone.

- **`job close` does not ask whether the parts are still stored.** Their acknowledgements are checked when each source finishes, which may be a week earlier. If a part has been lost since, the job is acknowledged and then fails for want of it,
  and all sources must be uploaded again. `job submit` learns of a part that was lost with retired hosts before it submits.
- **A reducer's first answer can be a free lie,** in a user's sealed pipeline, once any mapper has been replaced. That was known. But the next stage may have read it by the time its seal breaks, and is then redone, with nobody convicted or put on probation.
  The threat model said that it costs what a stall does, and that only a conviction takes an output out of the ledger. Both are corrected.
- **A stolen grid key reaches further than it did,** because of the permanent address. Whoever has a former key, and can answer for that name, can sign a roster for the workers that never heard of the rotation. No certificate is needed.
- **A receipt's names and SHA-256 sums of files are the submitter's word,** as its sizes always were. A public page shows them, with the whole URL of an import, including any secret in its query.
- **One file that is given to two sources is counted twice.** `job close` warns only if two sources are the same throughout.

## What did not work

| Attack | Why it failed |
|---|---|
| Have an unsigned output proven, or have it convict the honest worker who restores or audits it | Its seal is held against the job's input. A different answer opens a dispute, and only those who signed for the present inputs are judged. |
| Make a sound seal look unsound, by way of a notary's run on a false piece | That run's output breaks the seal, so no second output ever holds. |
| Lie for ever without signing for the present inputs | Only a task's first answer may stand unsigned. |
| Slip bytes into a resumed piece | The decoder keeps its place in the hash tree, drops what it has not verified, and is itself dropped after a mismatch. |
| Have a notary forward bytes that were not signed, or an auditor vouch for a copy | A forwarded piece is verified like any other, and a copy never counts as a run. |
| Make two honest sandboxes differ | WASI's clock, random bytes, files and prices follow from the task alone. The machine's memory, its time limit and its native stack are local faults, which sign nothing. A float that is left in a module fails to compile. |
| Skip or repeat a part with `input_ends`, or with a sample that ends on a part's edge | The ends are validated, every reader goes through `Pipeline::reads`, and a sample always ends in a short part. |
| Close with a part left out or added, by either route, or with another's token | The ledger compares the parts with its sources' as multisets, whichever route submits them. Each route checks the owner. |
| Leave an archive's folder, or mix two versions of a file | Each redirect is checked, and each range must have the version, the bounds and the length that were asked for. |
| Reach the store, Raft, the link or the coordinators' download route with a worker's key | Each router is closed to other keys before a body is read. Summonses, timings and findings are taken only from notaries. |
| Use the introducer as an amplifier | Each reply is shorter than its cause, and goes only to its sender or to an address that said hello. |
| Read an unpublished result, or inject HTML | Only a whole id is looked up, in a linearizable read. Text enters the page as text nodes, and files are attachments. |
| Stop the backstop's clock by reports, offers or reconnections | It stops only for want of any worker, or for an outage that a notary reports. No way was found for a worker to cause that report. |
| Be timed as fast, and then stall | The share that a timing earns is capped, and the backstop does not read it. This was read before that change had landed. |

## What it did not get to

The soft floats' library itself, admission of modules, the store's survey and repair, Raft's recovery, the governor, the worker's side of QUIC beyond its signals, the Python package, and floods of any kind.
