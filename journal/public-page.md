# A page for strangers, and signing up without e-mail

- **Problem.** Without a token a grid showed only a login box, and joining meant writing to the operator. But a public form lets strangers write to the
  replicated ledger, a leaderboard can give away who was convicted, and a public address gets flooded.
- **Decision.** The applicant's browser draws the invitation's secret, and approval makes its hash valid. Requests wait in a queue with three bounds. Suspended
  accounts stay on the leaderboard. Strangers beyond a rate limit are held for a second, and TLS handshakes beyond it wait.
- **Result.** The summary for 25,000 accounts is 10 kB, and takes 3 ms once a second. Under floods from one address the median status call stayed at 8 to 10 ms, and a job of 2.8 s took
  up to 3.5 s. The worst 99th percentile was 119 ms, against 15 with no flood.
- **Status.** Current. [acme.md](acme.md) has the certificate. A flood from many addresses was tried once, without TLS.

## Getting the invitation to the applicant

| | Why not |
|---|---|
| Send e-mail | Every operator would need a mail service, and the grid would hold 25,000 addresses. Strangers could make it send spam. |
| The operator sends the invitation, to an address in the note | It does not scale to 25,000, which is the problem that we began with. |
| The coordinator draws a secret at approval, and keeps it until it is collected | The ledger holds no invitation's secret today, and a test checks the disk for that. |
| **The browser draws the secret, and the request is named by its hash** | A lost link cannot be recovered: the applicant asks again. |

With the last, approval is just "this hash is now an invitation", any coordinator can rebuild the code from the secret that it is shown, and a request that is sent twice is one request.

Inviting by name adds to the account of that name if there is one. A stranger who asked for the name `ada` would so have got Ada's account, and could have had it convicted.
Refusing taken names would tell strangers which accounts exist, and let them reserve names with junk requests. So approval always makes a new account, and adds a number if need be.

## Bounding the queue

Keeping requests in a coordinator's memory would have spared the ledger, but would lose what we had confirmed. So they are replicated, and bounded. When the queue is full,
the newcomer is refused. Evicting from the address that holds the most, as the HTTP server does with connections, would also drop confirmed requests, and would let strangers
write to the log for ever. As it is, a request that would be refused is never proposed, so the log stops growing when the queue does.

One bound for each address is not enough, since one IPv6 /32 has 65,536 of the /48s that count as an address. Hence the second, for each provider. Proof of work was rejected:
a cost that an old phone can pay is nothing to a rented server, and it keeps nobody from getting many accounts. Only the operator can do that, so `request approve --all`
gives each address one account unless told otherwise, and counts earlier approvals. Counting only within one call would have given a flooder one more account each time.

## Accusing nobody

The token holders' leaderboard drops suspended accounts. On a public page that is an accusation: compare two copies, and the name that vanished was convicted. And a conviction may only mean
bad memory. So the public ranking ignores standing. That is fair, because credit is paid only for work in finalized results. For the same reason the page does not say who is online.

## Floods

`scripts/flood target/debug/assay 3` founds three hosts with TLS, and floods the leader with `wrk` from one address. Meanwhile it runs a job of 100 Mbases, and then 100 status
calls from another address, each on a new TLS connection. The whole grid had two cores and the flood a third, in a development build, on a busy machine. "Public" is the port
with the ACME certificate, and "clients'" is 7400. Figures for the final code are the median (worst) of three rounds; the others are one run.

| Flood | Leader's CPU, % of a core: no limit | Requests limited | Handshakes too | Job, s: no limit | Final | Status, 99th percentile, ms: no limit | Final |
|---|---|---|---|---|---|---|---|
| None | 10 | 10 | 11 (11) | 2.7 | 2.8 (2.8) | 14 | 14 (15) |
| Public, 256 open connections | 65 | 11 | 13 (13) | 3.3 | 2.8 (2.8) | 16 | 15 (15) |
| Public, 1,000 open connections | 43 | 45 | 28 (29) | 3.2 | 3.1 (3.1) | 13 | 17 (19) |
| Public, a connection for each request | 47 | 43 | 20 (20) | 3.5 | 2.9 (2.9) | 18 | 16 (20) |
| Clients', 256 open connections | 80 | 11 | 14 (14) | 3.8 | 2.9 (3.1) | 49 | 14 (16) |
| Clients', 1,000 open connections | 38 | 44 | 28 (29) | 3.4 | 3.0 (3.0) | 236 | 34 (106) |
| Clients', a connection for each request | 43 | 46 | 20 (22) | 3.3 | 3.4 (3.5) | 147 | 80 (119) |
| Clients', wrong tokens | 79 | 12 | 19 (19) | 3.8 | 3.2 (3.3) | 32 | 21 (24) |

No status call failed, and the leader never changed. With no limit, `wrk` got over 20,000 replies a second, and doubled the median status call at the clients' port.
For the first column, raise both constants in `crates/infra/https/src/server/request_limiter.rs`. The second is commit 9595ef1.

- **We guessed that limiting requests would be enough.** It did nothing against a flood of new connections, because a handshake costs far more than a cached reply.
- **Delaying each excess handshake by one second** and then doing it gave 28% for a connection each, and 40% for 1,000 connections: every one of 768 connections could still
  have a handshake a second. Making it wait until it is within the limit gave the figures above. Its price is that a client who shares the flooder's address waits too.
- **A job still loses up to a quarter** where the flood takes a tenth of one of the grid's two cores, or less. We did not find out why the clients' port fares worse than the public one there, nor why
  wrong tokens cost more in the final runs.

One more run, by hand and without TLS, sent 34,000 requests for accounts from 1,700 loopback addresses in 100 /16s, all for the same name. In 19 s, 25,000 were taken, 6,100 refused and 2,900 rate
limited, and the ledger stopped at 7.4 MB. A job on limited links took 2.7 s, as it had before. Listing the queue then took 0.3 s, and approving all of it a second.

## Do the tests guard anything?

Each of these made a test fail: raising the provider's or the queue's bound, approving into an existing account, a pardon that ignores a later suspension, dropping suspended accounts from the leaderboard,
inserting names as markup, forgetting earlier approvals from an address, switching off the limit on requests, never renewing the certificate, and letting only the leader answer challenges.
That the server applies its limit to handshakes is shown only by `scripts/flood`.

## What looking at it showed

The page was viewed at 1,280 and 390 pixels, light and dark, on a live grid with a liar, and at 1,280 with 25,000 accounts.

- After a request was sent, the address bar held the private link. Somebody who then sent a friend "this page" would have sent their invitation. It now holds no secret.
- "Sign in" read as if it were for volunteers, who have no token. It now says "Dashboard".
- "Only the operator sees your IP address" was false: so do the volunteers with whom a worker trades pieces.
