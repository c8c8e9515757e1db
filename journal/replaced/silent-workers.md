# How long to wait for a silent worker

- **Problem.** After four missed heartbeats, which is 1.6 s in a small grid, a worker lost its attempts and its outputs. Overloaded workers miss heartbeats, so overload made more work, and
  [three runs with 400 workers collapsed](../runs/terabytes.md#four-hundred-workers-again).
- **Decision.** Keep a silent worker's attempts for half as long as they have run. Wait for its outputs too, but only while other silent workers have been coming back.
- **Result.** With 40 workers that each pause for 4 s in every 40, a job regenerates 50 outputs where it did 273, and takes 138 s where it took 178. With no pauses it takes 121 s.
  The large runs have not been repeated.
- **Status.** Replaced by [one failure detector](../liveness.md). The wait for outputs let one napping worker slow every job.

## The trade
A worker that has left and one that is overloaded look the same at first. If it has left, every second of waiting is lost. If it has not, giving up wastes its work, and loads the fleet just when it has nothing to spare.

**Attempts** hold nobody up until they are due, so waiting for them is cheap. They are kept for half of the oldest one's age, and a minute at most. That is the ski-rental rule again: wait in proportion to what would be lost.

**Outputs** have readers, who wait from the first second. So their timeout adapts, as in Chandra and Toueg's failure detector (1996). It is zero until a silent worker comes back.
Then it is twice the longest such silence, and 15 s at most. After a minute in which nobody has come back, it is zero again. A grid whose workers only ever leave for good never waits.

One timeout serves the whole fleet, because congestion silences many workers together. With one for each worker, each would have to lose its outputs once before it was waited for.

## Figures
Real processes, 3 Gbases in 721 tasks, one run each, two at a time on a busy machine. Every result passed an independent count.

    assay lab hosts plan ... -- --workers 40 --link 20/4 --link-spread 0.5 --sleeping 100/40 --nap 4

| | Seconds | Regenerated | Times that the input was sent |
|---|---|---|---|
| Give up at once (b9f14d9) | 178 | 273 | 3.2 |
| Keep the attempts (2721168) | 196 | 283 | 3.2 |
| Also wait for the outputs (b7ff150) | **138** | **50** | **1.3** |
| The same build, with no pauses | 121 | 1 | 1.1 |

On 45 overloaded machines, up to about 115 of 400 workers were silent at a time. After four minutes notaries had run 13 tasks, where in the earlier runs they had run over 200.
Those runs had faster lines and larger tasks, so this is no strict comparison. That job was still [far too slow](../runs/terabytes.md#the-cost-of-each-pair).

Each of the three tests in [`repairs.rs`](../../crates/testing/sim/tests/policies/repairs.rs) fails when its number is taken out: the share for attempts, the wait for outputs, and the minute after which that wait ends.

## Wrong guesses
- **That keeping the attempts was the cure.** It passed its simulated test and 60,000 seeds, and did nothing for real processes: see the second row. That job's tasks are short, so nearly all of a worker's work is in its outputs.
- **That the gateway already adapted.** It [doubles a worker's timeout](../gateway.md) after each false alarm, but only within one session. A starved worker does not hear its coordinator either, so it hangs up, and its next session starts again at 1.6 s.

## Considered, and not built
| Option | Why not |
|---|---|
| A longer fixed timeout | Every real departure would cost it, in jobs of 40 s too. |
| Wait for outputs in proportion to their cost, as for attempts | The same: under churn, the last departure is on the job's critical path. |
| No timeout, and leave silence to [the rule for slowness](../slowness.md) | That rule makes no copy while the links are full, so reducers would wait for a dead holder until the shuffle had run dry. |

## What it gives an attacker
One worker that keeps falling silent and coming back keeps the wait at 15 s, so each real departure costs that much more. The rule for slowness still applies to a silent holder, as to one that stalls.
[An independent attack](../runs/attack.md#updates-membership-and-silent-workers) covered the rule for attempts. It came before the rule for outputs, which has met only our own simulated attackers and the fault tests.
In a real fleet of thousands somebody is always coming back, so the wait will usually be on.
