# A deadline that no worker can move

- **Problem.** One worker could stop a job for good, in two ways, without being convicted. Every attack before it had found some such stall too.
- **Decision.** Give every wait a deadline that rests on nothing that a worker chooses, in a module of its own. Search for the next stall by machine.
- **Status.** Current, in [`backstop`](../crates/core/scheduler/src/backstop.rs). [The threat model](../docs/threat-model.md#the-bound-that-always-holds) has the bound.
