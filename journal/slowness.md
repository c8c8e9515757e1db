# One rule for slowness

- **Problem.** Once uplinks stayed full for two minutes, honest holders were complained of and their outputs were made again and
  again. Meanwhile two hostile workers could stretch a job of a quarter of a second to 53 minutes.
- **Decision.** Readers only report what they lack. The scheduler redoes work when waiting for it is expected to take twice as long
  as a fresh attempt, and deals work as uplinks drain.
- **Result.** RESULT
- **Status.** Current. It replaces the timers of [scheduler.md](scheduler.md) and [fetching.md](fetching.md), and the spare copies of [tail.md](tail.md).
