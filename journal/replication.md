# The replicated log: speed, failover and space

- **Problem.** The ledger needs about 50,000 small commands a second, a failover well inside 5 s, and no elections merely because a machine is busy.
- **Decision.** Use Raft, from the openraft library. Batch many commands into each entry, write the log in the background, and let readers use a copy of the
  state.
- **Result.** Three members on a busy machine committed 41,000 to 63,000 commands a second from 1,000 callers at the leader. After the leader was killed, writes
  succeeded again in 1.1 to 1.7 s.
- **Status.** Current, except that the members are no longer fixed: see [membership.md](membership.md).

The ledger needs about 50,000 small commands a second, a failover well inside 5 s, and no elections just because a machine is
busy. For lost disks, see [rejoin.md](rejoin.md).

## Choices

- **Many commands in one entry.** A batch is whatever queued while the last eight were in flight, so a lone command waits for
  nothing. Commands stay opaque bytes until applied.
- **The log is read from memory and written behind.** openraft calls its store from the task that also sends heartbeats, so a
  sync there would turn a slow disk into an election. Acknowledgements still wait for the sync.
- **Readers get a published clone** of the machine, so neither a slow reader nor a snapshot holds up the log.
- **Compaction by bytes:** when the log outgrows 16 MiB and the last snapshot, or after a few idle seconds.
- **A leader resigns after 2 s without a majority.** openraft's own only refuses writes, and if it can still send, its followers
  never replace it. Its optional probing falls silent as soon as the 0.8 s lease lapses, which we judged too eager for a busy
  machine.
- **One leader a term,** as in textbook Raft and unlike openraft's default, so that callers can name a leadership by its term.
- **Each message carries a boot number.** A new one ends all calls to the old process at once, where QUIC would wait 15 s.
- **Seats are fixed.** A replacement takes over a seat and rejoins like any wiped disk, so there is no membership protocol to
  combine with the gate. The cost: a cluster cannot grow from three to five, and a new key means restarting every member.

## Measured

`examples/measure.rs`: three members of two threads each, loopback QUIC, one shared disk, 100-byte commands, one run each. The
32-core machine was busy with other work, so these are floors and not a comparison of the columns.

| | Development build, load 20 | Release, load 115 to 145 | Release, 1 GB machine, load 70 to 115 |
|---|---|---|---|
| One caller, at the leader / a follower | 473 / 356 a second | 311 / 209 | 181 / 260 |
| 1,000 callers | 62,669 / 52,043 | 50,998 / 17,471 | 40,945 / 17,572 |
| 8 callers of 500 commands | 126,459 / 92,555 | 65,608 / 22,654 | 69,486 / 40,069 |
| Leader killed, until a write succeeds (6 times) | 1.25 to 1.72 s | 1.08 to 1.69 s | not measured |
| Restart, until a write succeeds there | 0.14 to 0.30 s | 0.38 to 0.54 s | 2.6 to 3.0 s |
| The same with a wiped disk | 0.25 to 0.26 s | 0.61 to 0.70 s | 12 to 26 s |
| Elections that no kill called for | 0 | 0 | 0 |

The example's "kill" waits for a snapshot that is being written, which spoils the failover times with a large machine.

## What went wrong

Switching openraft's elections on or off wakes its core, which publishes metrics, which woke our task that looks at the gate
and set the switch again. The test over real sockets passed, spinning a core. The tests in virtual time hung, because time never
advanced, and that gave it away.

## A hung disk

We froze one coordinator's file system, of three, and ran small jobs through that coordinator. They take 0.3 s, and killing the leader delays one
by 2.5 s. With the *leader's* disk frozen they took no longer at all, since the log is written behind and the two followers are a majority. With a follower's,
each took 1.1 to 3.2 s, as the client waited and then asked another. So the cost was small already. The fault was that both called themselves
ready, which invites an operator to take a second one down.

A member whose write has waited for 3 s now says that it is not ready, and refuses at once any read that it would have to wait for. Jobs
through the frozen follower then took 2.2 s, 1.1 s, and from there on 0.2 s. We thought of
making it leave Raft too, by closing its gate. But notaries share the hosts' disks, so all may be slow at the same time, and an election on slow
disks would turn that delay into an outage. A leader with a hung disk therefore goes on leading, until 256 MiB of its log wait to be written. Then it stops.
