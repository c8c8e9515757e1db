# A worker that withheld outputs was waited for longer with each job that it held up

- **Found by** an independent record of a grid under faults, in which a job of a second stood still for 33.5 s. A worker that served wrong bytes held its output.
- **How it showed:** With no other fault, and three such workers of six, most stuck jobs took 5, 8 and 18 s among 4, 12 and 40 jobs (real processes, one run each, on a busy machine).
- **Cause:** A slow holder gets as long as a copy would take, and [a copy takes turns with other jobs](../two-jobs.md). Every job with unsent bytes counted as taking turns, even if those bytes lay with a holder that sent nothing. So forty stuck jobs each priced a copy at forty times its cost, while the honest uplinks were idle.
- **Fix:** What a stalled holder owes one job delays no other. A holder is stalled if it had a backlog all through the latest window, and sent for all jobs together under a sixteenth of what could be expected. That is a fresh worker's rate, or its even share of the notaries' links if that is less. A full uplink sends far more, and nothing changes for a job that runs alone.
- **Test:** `a_withholder_is_waited_for_no_longer_because_it_holds_up_many_jobs`, in the simulator. `jobs_that_take_turns_on_full_links_have_nothing_made_again` guards the other side.
- **Cost:** More outputs of very slow senders are made again: 34 to 36 in the 40 jobs of the third row below, where it was 6 to 20.

## Figures
Simulated, with `burst` in `crates/testing/sim/tests/many_jobs.rs`: jobs with one task a stage are submitted at once to six workers. Each cell is the median job's seconds, averaged over seeds 1 to 3, before and after the fix.

| Three of the workers | Each of two notaries' links | 4 jobs | 12 jobs | 40 jobs |
|---|---|---|---|---|
| Send nothing | 1,000 Mbit/s | 13, 11 | 22, 8 | 44, 11 |
| Send nothing | 4 Mbit/s | 13, 10 | 24, 10 | 53, 11 |
| Send 100 bytes a second | 1,000 Mbit/s | 13, 10 | 22, 7 | 27, 13 |
| Send 100 bytes a second | 4 Mbit/s | 13, 10 | 22, 10 | 27, 9 |

Honest fleets, with jobs of 10 thousand to 10 million bases, took the same times before and after, and made nothing again. If every holder with a backlog is counted as stalled, the second test fails.

On real processes, 40 jobs of 300 reads went at once to six workers, of which three served wrong bytes. In two runs before the fix, the slowest job took 20 and 22 s, and 19 and 32 jobs took over 10 s.
In two runs after it, the slowest took 8 and 7 s. The machine was busy. The earlier build was a release build, and the later one a development build.

## Options that were not built
- **Leaving out every job that received nothing in the latest window.** On a full uplink a job can wait its turn for that long, so healthy work would be redone.
- **Dropping the factor from the wait.** Without such turns [a large job regenerated more](../two-jobs.md#what-we-tried).
- **Acting at once when a notary finds a wrong hash.** It would not help against a holder that sends nothing.

## What is left
- The record's standstill was not reproduced as a whole, so this is its likely cause, and not a proven one. Two elections fell within it, and a new leader begins the wait afresh, since it inherits no measurements.
  Simulated, a job of 6 s with one withholder of ten takes 18 s with one election, 21 with one every 10 s, and 30 with one every 5 s. [The rule of progress](../standstills.md) outlasts elections, so we did not add the wait to what leaders hand over.
- A holder is put on probation only when its wait ends, so it gets new jobs until then.
- A holder that serves one job well, and withholds from many others, is not stalled. Those jobs still lengthen each other's wait.
- Another record had a standstill of 39 s, after a coordinator and a worker were killed together. It probably had [another cause](last-reducers-are-not-believed.md).
