# Workers behind a web proxy

- **Problem.** In many offices only a web proxy leads out. The client worked there, but the worker never asked the proxy, and blamed the grid or the invitation.
- **Decision.** A worker dials each server directly and through the environment's proxy at once, and keeps the first connection that proves the server's key. It remembers why the proxy failed, and shows that.
- **Result.** Behind a firewall that drops all else, two workers join and compute a job with the reference's root. Six kinds of failure each get their own message (`hosts/office.sh`).
- **Status.** Current.

**How we knew.** An independent check put a PC behind a proxy, submitted a job from it, and then waited 40 s in vain for its worker.

**Which way to dial.** These were weighed by the cases that each fails. Only the last was built.

| Option | Fails when |
|---|---|
| Only through the proxy, as the client does | The proxy allows only port 443, or the grid is on the same campus, or a laptop has gone home. All of those workers join with 0.8.0, and would have stopped at an update. |
| The proxy first, and then directly | The first is silent. A worker gives a coordinator one second at first, so the second way would never be tried in time. |
| Both at once | Never, of these. Where both work, a server may begin two handshakes for one connection. Only PCs that name a proxy cost that. |

The dialler already raced a server's several addresses, so a tunnel is one more entrant. It runs over the same socket type, so the data cap and the rate limits count it.

**The reason is kept apart from the error.** Where a firewall drops direct packets, the direct dial hangs, so the race ends in the caller's timeout, although the proxy had refused within a millisecond.
Returning the proxy's error from the dial would therefore never have shown it. `Proxies` keeps the last outcome, and the status adds it while the worker is offline.

**The libraries.** hyper-util's matcher reads the variables, as it does inside reqwest. Its tunnel reports every refusal but 407 as "unsuccessful", and whoever runs the network needs to know 403 from 503. So hyper's client sends the `CONNECT`.

**A service has no shell.** A worker that joined from a terminal would have lost its proxy at the next login, since systemd and launchd do not read a shell's profile. `install` writes the variables into the unit, which only its owner can read.

**Not done.** An invitation has addresses and no names, so a proxy that allows only listed names refuses the worker, which says so. Proxies that are reached by TLS or SOCKS are refused by name.
