# How a client finds a node that works

- **Problem.** A frozen server accepts a connection and then never answers. A client must get past such servers, and yet report within 10 s that the
  coordinators have no majority.
- **Decision.** Hedge requests to coordinators after 500 ms, and make every request idempotent. Do not hedge uploads to notaries, but probe the notary's health
  while a transfer runs.
- **Result.** A submission took 1.7 s just after the leader was frozen, and was refused after 7.0 s with two of three coordinators frozen. One frozen notary
  made an upload of 0.56 s take 8.3 s.
- **Status.** Current. A client now [chooses a part's notaries by its hash](copies.md), and a notary that cannot work [refuses requests](withdrawal.md).

A client must get past nodes that are dead, frozen or catching up, yet give a clear refusal within 10 s when no
majority is left. Dead nodes and those catching up answer at once. The hard case is a frozen one: the kernel
accepts the connection, and then nothing happens.

## Coordinators: hedge, and never cancel

The obvious way is a timeout for each node. It was rejected on arithmetic, without being built. A coordinator may
rightly take 5 s to fail a read, so a timeout that does not cut off honest answers spends the 10 s on two frozen
nodes of five. A shorter one makes a 12 MB submission fail for ever on a slow link.

So after 500 ms of silence the next coordinator is asked too, and the first final answer wins. The price is that
every request must be safe to run twice, even at the same moment:

- An upload is named by its key, and a submission by its upload.
- Invitations and tokens take their secret from the client, so two copies of a request issue one.
- A pardon was not quite safe at first: a copy stuck in a frozen coordinator could, on waking, lift a later suspension of
  the same account. It [now names](runs/attack.md) the convictions that the operator saw.

## Notaries: probe, and do not hedge

Hedging a 64 MiB part would halve a slow uplink, and no deadline fits both a data centre and a home line. While a
transfer runs, the client asks the notary for `/healthz` each second, and moves on when that goes unanswered. The
timeout doubles with each round, since our own upload may be what delays the probe.

## One key, one job

A fingerprint of file contents would mean reading 20 TB twice. Opening an upload compares only the parameters and
the files' sizes. If the key has already made a job, the client cuts its files without sending them, and compares
the root of the parts with the ledger's. So a reused key is caught exactly, and only a repeat pays for it. Objects
in a bucket are compared by URL and total size alone.

Two clients can also race under one key. The ledger takes the first submission and calls the second done, so the
coordinator compares inputs before it acknowledges. And once the job exists notaries refuse further parts, which
the loser of the race must not mistake for failure.

## A refusal can be uncertain

With no majority, opening an upload fails and no job can come of it. If the majority is lost just as the final
entry is proposed, nobody can know its fate. The client says so, and prints the key that settles it on a retry.

## Measured

One run each: a development build, three coordinators and three notaries on loopback, on a machine whose load was
three times its cores. Nodes were frozen with SIGSTOP.

| Case | Outcome |
|---|---|
| Submit 60 Mbases, all well | 0.56 s |
| The same, with one notary frozen | 8.3 s |
| Submit an empty file, just after freezing the leader | 1.7 s |
| Submit with two coordinators frozen | refused after 7.0 s, and no job appeared later |
| Status of a job of 396,000 tasks | 2 to 9 ms |
| Resume a 1 Gbase upload after Ctrl-C | 3.9 s, in 260 MB of memory |

## The tests can fail

These checks were removed, and the test that guards each one failed: that a slip's signer is a notary, that covers
meet the risk, that the winner of a race had the same input, that a key's old job had the same bytes, that a token
is not revoked, and one route's scope.
