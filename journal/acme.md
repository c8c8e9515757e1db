# One public certificate for several coordinators

- **Problem.** Browsers do not trust the grid's private authority, so the public page needs a certificate from a public one. Up to five
  coordinators answer to the page's name. The authority may send its challenge to any of them, and any of them may lose its disk.
- **Decision.** The leader orders one certificate by HTTP-01, and keeps the challenge's answer and the certificate in the ledger. The page
  gets ports 443 and 80, and the grid's own ports keep their private certificates.
- **Result.** Against Pebble, three hosts behind one name share a certificate, renew it, and serve the same one after all have restarted and one has lost its disk.
- **Status.** Current. It has never met Let's Encrypt, and the units' new capability to bind ports 80 and 443 has not run under systemd.

## Options

Only the last was built. Let's Encrypt's limits are quoted from memory.

| | Why not |
|---|---|
| Each host runs `rustls-acme`, or certbot, for itself | A challenge reaches the host that ordered only one time in three or five, and authorities check from several places. |
| Each host orders for itself under one shared account key, so that any can answer a challenge without being told | Five hosts use up the five certificates a week that one name may have. A host that loses its disk that week is refused. |
| DNS-01 | It needs a plug-in and credentials for each DNS provider. |
| TLS-ALPN-01, which needs only port 443 | The answer is chosen inside the handshake, where rustls's resolver cannot wait for a follower's ledger to catch up. And port 80 is wanted anyway, to redirect. |
| The public certificate on port 7400, chosen by server name | It breaks pinning clients if the page's name is also a host's name, and puts the public on the clients' connections. |
| **The leader orders, and the ledger keeps it** | Its price is a private key in the ledger, which had none. Each host already holds the grid's signing key, so only backups become more sensitive. |

The protocol is `instant-acme`'s. It leaves the challenge's answer to its caller, which is what lets the ledger carry it. It is given the `reqwest` client
that the program already has, in place of a second HTTP stack.

## Details that matter

- A follower may hear of a challenge after the authority asks for it. It waits two seconds and looks again. A linearizable read would be exact,
  but would let strangers make work for the leader on a route that must be outside the rate limit: otherwise a flood could stop renewal.
- A certificate that is due for renewal on arrival counts as a failure. Otherwise a host whose clock is months ahead would order one every second.
- Each order has a new account. The ledger once kept one, [which a thief could go on using](bugs/stolen-acme-account.md).
- The wait after a failure is not replicated, so a new leader tries at once. A leader that is deposed in mid-order wastes that order.

To run it: `cargo test -p assay --test cluster acme`.
