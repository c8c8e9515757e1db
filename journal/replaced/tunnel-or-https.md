# Between notaries: a TLS tunnel, or HTTPS

- **Problem.** Notaries copy large objects to each other through a tunnel of our own: TLS with raw node keys, on the HTTP port, told from HTTP by its first
  byte. A review suggested ordinary HTTPS instead, to be rid of the custom certificate verifier and the shared port.
- **Decision.** The tunnel stays. Its verifier and the relay client's, which checked the same thing, are now one.
- **Result.** The two cost the same within the noise: about 5 CPU-seconds for each GB stored, against 11 to 12 over QUIC. HTTPS was about 35 lines shorter, but it
  still needed a custom verifier, and it left grids without certificates on QUIC.
- **Status.** Replaced by [store-over-https.md](../store-over-https.md). Commit a07b2d1 has the HTTPS design and the benchmark, and 7713cf5 removes them.

[An earlier comparison](../copies.md#the-tunnel-against-plain-https) timed only the two transports. This time HTTPS was built into the notary.

## What the link must guarantee

Objects are named by their hashes, so nobody can forge one. But a save is acknowledged once a second notary says that it has a copy, and an impostor could say so
and keep nothing. So each end must know the other's **node key**, as the roster lists it. The input must also be hidden from the network.

We expected the grid's certificate authority to provide that. It does not:

- A certificate names a host, and not a node key. The grid's certificates do not expire and cannot be revoked, so a replaced host would still have a valid one.
- An operator may use a public authority instead, or no certificates at all.
- The certificates are for servers only, so they do not say who is calling.

## The HTTPS design

The caller connects to the other notary's HTTPS server, accepts any certificate, and sends `GET /v1/store` with an `Upgrade` header. Request and reply each carry the
sender's signature over the TLS session's channel binding (RFC 9266), which nobody in between could reproduce. The store then uses the upgraded connection as it
uses a tunnel. We chose this form because it is the cheapest for HTTPS, in both CPU and code: the store is unchanged, and HTTP frames no byte of an object.
One request for each object was not built.

## Measurements

Three real stores in one process save 4 GiB of input parts on tmpfs, eight at a time. Parts arrive at each notary in turn, so 1.37 GB are copied for each GB stored.
The figures are for all three together, with hashing and writing. The four ways ran alternately, three times, on three cores of a very busy machine, in a development
build with the crates concerned fully optimised. Each cell is the median, with the range.

    git checkout a07b2d1
    cargo run --release -p assay-notary --example copies -- tunnel 16384 4096

| Parts of 16 MiB | CPU-seconds for a GB stored | MB/s | Peak memory, MiB over idle |
|---|---|---|---|
| QUIC | 11.3 (10.9 to 12.4) | 166 (165 to 171) | 88 |
| **Tunnel** | 5.1 (5.0 to 5.4) | 444 (369 to 571) | 47 |
| HTTPS | 5.3 (5.0 to 6.7) | 358 (341 to 428) | 46 |
| HTTPS, with the tunnel's 256 KiB buffers in the server | 4.9 (4.2 to 5.7) | 450 (380 to 539) | 45 |

| Parts of 512 KiB | | | |
|---|---|---|---|
| QUIC | 12.2 (11.4 to 12.6) | 178 (158 to 194) | 34 |
| **Tunnel** | 5.1 (5.0 to 5.2) | 394 (382 to 426) | 20 |
| HTTPS | 5.4 (5.2 to 5.6) | 398 (323 to 402) | 14 |
| HTTPS, with those buffers | 5.6 (4.7 to 5.6) | 357 (341 to 426) | 20 |

The tunnel and HTTPS cannot be told apart, which is no surprise: after the handshake both are rustls over TCP. In an earlier series of 2 GiB, the tunnel took 5.3 and 5.5
CPU-seconds at the two sizes, and HTTPS with buffers 5.3 and 5.3. The machine was too noisy to show a difference of under a tenth.

## What decided it

| | Tunnel | HTTPS |
|---|---|---|
| Lines, without tests | about 220 | about 185 |
| A custom certificate verifier | yes, now shared with the relay's client | yes, one that accepts anything |
| Who proves the node keys | the TLS handshake | a protocol of our own, in headers |
| The port is shared by | looking at the first byte | a route |
| A grid without certificates, such as the lab's | works | **falls back to QUIC, at over twice the CPU** |
| While upgrading from 0.2.0 | works | falls back to QUIC between old and new hosts |
| Behind a proxy that ends TLS | falls back to QUIC | the same, since the channel binding differs |
| Rotating certificates; changing hosts | Only the roster's keys matter. | the same |

HTTPS would remove one unusual thing, the sniffed byte, and add a worse one: authentication that we would have to get right ourselves.
Dropping both for QUIC alone would be simplest of all, but it more than doubles the cost of storing a byte.
