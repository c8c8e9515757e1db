# A reader that fetches from nobody loses its vote

- **Problem.** A holder's speed is what a quorum of its readers say. [Two firewalled PCs of eight](bugs/two-firewalled-pcs-stop-shuffle.md) were a quorum, and got nothing from anybody. So every sound holder seemed slow and busy,
  and no worker seemed free to make the firewalled ones' outputs again.
- **Decision.** Once a job's bytes have stopped for two windows of measurement, an attempt runs late if it lacks outputs of most holders, each of which most readers have.
- **Status.** Current, in [`policy/redo/cut_off`](../crates/core/scheduler/src/policy/redo/cut_off.rs).

Running late already takes an attempt's vote, gives its task a rival and puts its account on probation. So the rule adds no state.

| Option | Verdict |
|---|---|
| Allow a copy whenever traffic has stopped, idle worker or not. | Not built. The same two votes call every output slow, so the whole stage would be made again, and every holder blamed. |
| Ask for a larger quorum. | Not built. Then three PCs do it, and a withholder can starve more readers unseen. |
| Leave it to the backstop. | The job ends, but stands still for over a minute first. |
| **Compare the reader with the others.** | Chosen. To get a reader blamed, most of the holders must starve it. While bytes flow it may only be last in their queues, so the rule then keeps out. |

| Real processes, one run each, on a busy machine | Longest time with no task finished |
|---|---|
| 0.6.0 | 66 s |
| Later code, without the rule | 46 s |
| With it | 36 s |

Part of that is making ten mappers again, and sending them at 4 Mbit/s. In the simulator the job ends 62 s after the fault, against 76 s without the rule, and 38 s if the two are switched off.
We had guessed under 57 s. But nothing is noticed until the sound readers have all that they can get, and the last copies wait for the budget for speculation.

If half of the readers or more are cut off, nothing has been served to most, and [the rule of progress](../crates/core/scheduler/src/standstill.rs) has to end the wait.
