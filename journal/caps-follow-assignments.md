# Caps on passing through follow the leader's assignments

- **Problem.** What [passes through a notary](pass-through.md) was capped at 16 times an account's share of the largest stage, as the leader guessed it. Honest accounts passed that
  [in a sweep](bugs/relay-cap-stops-honest-workers.md) and [under full audits](bugs/honest-pipeline-spends-its-caps.md), and were stopped for the rest of the job.
- **Decision.** A limit that is meant for the hostile must allow all that the leader assigned, must not follow from the leader's ignorance, and must expire.
- **Status.** Current, in [`policy/caps`](../crates/core/scheduler/src/policy/caps.rs). No message changed.

## The rule
- **A reader** may have four times what its attempts read, and a margin. Sizes are looked up when the cap is checked, since reducers start before their mappers end.
- **A size is doubted only on evidence:** five accounts have shown the stage's median, and one worker alone claims 16 times that, and over 64 MiB. [Each mapper says](bugs/one-large-piece-stops-its-reader.md) which of its pieces are large. Where the leader cannot know, a reader may have the whole output.
- **A holder has no cap** unless it holds a doubted output. It sends only what readers ask for, and they pay. So a greedy reader can no longer get its partners stopped.
- **A notary's stop lasts 30 s,** and is renewed by the next report. The leader starts an account's count afresh after ten minutes. A new leader stops nobody while inventories are due.

## Options
We built only the last.

| Option | Why not |
|---|---|
| Believe a size from a majority of the accounts, if there are under five. | It mends one script. Estimates also believe only 1 MB a task of a sweep, and audits and later shuffles stay uncounted. |
| Put a number of bytes in each capability. | The leader does not know a reducer's bytes when it assigns it, and a new kind of capability takes two releases. |
| Count by pairs. | It would tell an inflated output's reader from a greedy one. But 150 homes have 22,000 pairs, to report four times a second. |
| **Count by assignments.** | |

| On a busy machine | Before | After | With UDP |
|---|---|---|---|
| A sweep of 240 MB on four accounts | 93 s to over 200 | 6 to 8 s | 7 s |
| Five audited shuffles on twelve | Over 245 s | 20 to 36 s | 22 s |

## What is left
- A liar can use up one reader's margin with an inflated piece before it is stopped itself. That takes a signed lie, and so its account.
- While there is no leader nobody counts. Refusing then would stop the honest for our own outage. Capabilities are not renewed either, which ends it.
- A leader that has not seen a shuffle's mappers finish allows each reader four times the whole shuffle.
- Until a notary is upgraded, its stops last until the next leader.

## The other limits
| Limit | Verdict |
|---|---|
| A frame's deadline; a gateway's rate of messages; places that are kept after a restart | Mended: [one](bugs/inventory-misses-deadline-on-slow-line.md), [two](bugs/new-gateway-throttles-busy-worker.md), [three](bugs/places-kept-for-nobody.md). |
| A job's place behind those that fit | [Mended.](bugs/later-jobs-starve-one-that-fits-no-worker.md) |
| Probation, a slow record, a failed dial, a notary that seems cut off | Each expires, or ends with the first success. |
| Accounts that have failed at a task; claims to hold an output | They cost one task a second run. Workers that failed are still its last resort. |
| An account's workers and cores | The leader assigns nothing beyond them, and they grow with proven work. |
| Sixteen requests between one pair, at a notary | By reading, the seventeenth times out and is sent again while the others are served. That costs a dial's bytes. |

Two more leads were read, and left. If dials succeed and requests then fail, the reader never turns to a notary. But its holder seems slow, so the output is made again elsewhere.
And in passes, a spot check draws only from the present pass, since the holder has no other pieces. A mapper that lies in a later pass spoils that one pass, and its seals convict it.
Checking each pass would need a new fact in the ledger, and would make every pass wait for the notaries.
