# Fewer circles, and constants in one place

[The fifth release](runs/fifth-release.md#later-checks) meant to end with 10 circles between files and 180 constants of time, and both grew instead.

| | Before (83f7fabc) | After | Aim |
|---|---|---|---|
| Circles | 31 | 10 | 10 |
| Constants of time | 278 | 272 | 180 |
| Of those, in their crate's `params.rs` | 35 | 203 | All |

A *circle* is a strongly connected set of files under their imports, without tests. A name that comes through a crate's root, such as `crate::Ledger`, is not followed back, so the count is a lower bound.
A *constant* is a `const NAME: Duration` under `crates/*/*/src`, without tests and `crates/testing`. The 278 include one that [a bug's fix](bugs/ballast-let-go-too-late.md) had just added. The release's 288 were counted another way.

## Circles

Nearly all had one of three causes. Each was mended by moving code.

| Cause | For example | Now |
|---|---|---|
| A shared name lived with its first user. | The store's client took its paths from the server's routes. | `store/src/wire.rs` |
| One file held some state and the loop that drives it. The node imports the state, and the loop needs the node. | Raft's probes | `raft/src/probes/driver.rs`, a child, so the fields stay private |
| A command lent its options or helpers to others. | `job submit` and `job sources` | `client/src/cli/submit_args.rs` |

Left are one each in the notary (21 files), the simulator, the scheduler and the runner, two in the lab and three in Tidewater. Only the runner's was looked at. It is real: the output store evicts
programs, whose attachments are in the output store. A trait would only hide that.

## Constants

**The aim was missed.** We expected many duplicates and idle timers. We went through the constants of all the larger crates but the scheduler and the notary, about 200, and found no idle timer and only eight that meant the same as another:

- Raft's four polls of 100 ms are one, and so are its two pauses after a shortage.
- The coordinator's three polls of the ledger are one, and so are its two waits for an election. Its limit on a silent body is the `LEASE`.
- The store's two waits for what it can do without are one.

Raft's heartbeat and election timeout were bare numbers, and are now two more constants, since others depend on them.
Many more share a value, such as one second, and nothing else. Merging those would lower the count, and make whoever tunes one timer retune an unrelated one.

Ten more crates have a `params.rs`, whose assertions hold what was only in comments, or nowhere. No released value changed. A few constants that only one function or platform uses stayed with it.

## Dead code

A search for public names that only tests use found one mechanism, [failover in rounds](failover.md), which is deleted. We also deleted the client's way of editing a grid of release 0.3 without a tag, and put it back: eight tests' stand-in for a grid relies on it.
A search for repeated runs of six lines found 350 pairs, 315 of them alike only in shape. We merged none.
