# One connection for each pair of workers, kept while their job lasts

- **Problem.** A connection lived for 4 to 8 s after its last request, and served one direction. Reducers come back to a holder all through a shuffle, so in simulation 150 homes dialled 44,000 times for their 11,000 pairs, and 400 homes 255,000 times. A dial costs each end 4 kB and three round trips. That also forbade smaller reducers, whose pieces are of 3 to 7 kB.
- **Decision.** Either end asks over the one connection, with its own capability for each request. It is kept until the job of its latest request ends, up to `--kept-connections`. A request names an output's piece by its position.
- **Result.** Simulated, this alone takes `homes` from 2.35 times its floor to 2.14, and 400 homes from 3.27 to 2.76.
- **Status.** Current. No real home router has been tried.

## The options

Simulated, with liars and churn, as multiples of the floor.

| | `homes` | 400 homes |
|---|---|---|
| Closed a second after the last request | 2.35 | 3.27 |
| Closed after 6 s | 2.34 | |
| Kept, both ways | 2.14 | 2.76 |
| With smaller reducers and pieces passed through notaries: not kept | 2.06 | 3.16 |
| The same, one kept connection each way | | 2.62 |
| The same, one kept connection for both ways | 1.87 | 2.22 |

## What keeping them takes

- **Whom to drop.** Readers visit holders in a cycle, so the least recently used connection is the next to be wanted. When there is no room, the one that fell idle last is closed.
- **When to stop.** The leader's word that the job is over closes them. If neither end hears it, a connection is closed after ten idle minutes, when its pings have cost as much as a dial.
- **Two dials at once.** Each end asks over its newest connection, and only the end with the higher key closes the spare one. We first meant both to prefer the connection that the lower key had dialled. But then a worker that has restarted has its new connection closed in favour of a dead one.
- **Memory.** The end that dialled used to allow no streams, and had a window of 8 MB. Now a holder can open streams to its reader, and QUIC cannot take credit back. So the window begins at 64 kB, and grows only with what we ask for. It is counted, and kept connections give way once all connections together come to the 410 MB that 2,048 callers were already allowed. So they never keep a caller out either.
- **No cap for each account.** A worker does not know its peers' accounts. A key gets a place only by showing a capability, or by being listed as the holder of something that we read, so an account's share of the places follows its share of the attempts. At worst it takes all of them, and we dial as we used to.
- **Routers.** Both ends now ping. Whatever arrives puts a ping off, so as a rule only one does. If both routers have forgotten the flow, both ping within a round trip of each other, and that punches the hole again: a connection outlives routers that forget after 5 s.

## Asking by position

A piece took 41 bytes of a request, and now takes 11. We kept its length and two bytes of its hash. Without them, a holder whose root is out of date would send the old piece, and the reader would reject it and lose the rest of that request too. The reader verifies against the whole name, as before. Uploads are still asked for by name.
