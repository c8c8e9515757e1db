# Trying the next server

- **Problem.** Five places each had a loop of their own for "ask another server if this one fails or is silent". A reader
  had to check each for the same mistakes.
- **Decision.** Two shared functions in [`limits/failover`](../crates/infra/limits/src/failover.rs): a hedged request,
  and rounds with one request at a time. Four of the five loops use them. The client's transfers keep their own.
- **Result.** Every delay and every order of servers is as before, and the failover and outage tests pass unchanged. No
  lines were saved: the shared module is longer than what it replaced. Nothing was benchmarked.
- **Status.** Current.

| Caller | Asks | Uses | Its own part |
|---|---|---|---|
| `client/failover` | coordinators | `Hedged` | A server that says "unavailable" is asked again, until a deadline. |
| `store/placement` | notaries | `Hedged` | A write needs two successes, and lets a third finish in the background. |
| `net/ask` | coordinators | `try_in_rounds` | The server that answered last is asked first. |
| `runner/peer/notaries` | notaries | `try_in_rounds` | Each worker has its own order, and its pauses have jitter. |

## Why two functions and not one

The plan was one hedged request for all. But a hedge answers slowness with more requests, and the last two callers are
25,000 workers, whose servers are slow mostly *because* of their requests. A worker's table also shares a slow uplink with
all that the worker serves, and two copies at once would each take twice as long. So workers give up on a server before they ask
the next. This is an argument, and was not measured. One function with a switch between the two would have been both loops under one name.

## The loops that stay

| Loop | Why it is another algorithm |
|---|---|
| `client/notaries` | A transfer may rightly take minutes, so it has no timeout: it ends when a health probe beside it fails. The kind of failure also decides the next step: renew the capability, avoid that notary, report a full store, or stop. |
| `runner/session` | It never gives up. Between rounds it asks the relay for a newer list of coordinators, and its pause depends on why they refused. |
| `fetch` | It plans thousands of pieces over many holders at once, without I/O, so that the simulator can run it. |

## Back-offs

`backon` was already in the build, through iroh. It now repeats an upload during an outage, which is the one plain "retry this
call" loop of the client. The others do not fit a retry library. Repair and the renewal of certificates never end, and also
repeat after a success. Self-update counts its attempts in a file, across restarts.
