# Two copies of the input, and what moving a byte costs a notary

- **Problem.** Notaries sent each other 790 GB for 126 GB of input, and about a third of their CPU went on moving, hashing and
  storing bytes.
- **Decision.** The input has two copies, on notaries that clients and workers work out from a part's hash. Notaries keep
  no witnesses, and touch bulk bytes less often. The TLS tunnel between notaries stays, and is kept open between objects.
- **Result.** A part crosses between notaries once. CPU outside the seals fell from 2.7 to 2.2 ns a base on tmpfs, and from
  3.2 to 2.2 on ext4. **The aim of 2.0 is missed, and so is a `trusted_share` of 0.5: it is 0.89.**
- **Status.** Current for up to four notaries. [From five there are three copies](#three-copies-from-five-notaries). [HTTPS](store-over-https.md) has replaced the tunnel,
  and [trimming.md](trimming.md) has the latest trusted share.

In this entry a part's *holders* are the notaries that store it, which the glossary calls its owners.

## Where the copies came from

A client sent each part to any notary, which wrote it to three. A worker then asked any notary, which mostly had to fetch
it first, and did so again for each later reader. And a write that took over a second was hedged with a fourth copy, just when
the links were full.

Now [placement](../crates/core/protocol/src/placement.rs) is public. The client sends a part to whichever of its two holders it has given
less, and that one sends it to the other. Workers ask the holders first. Any notary still takes or serves any part, so a
wrong guess costs only bytes. A large write waits for its holder until pings show that it is gone.

| 2 Gbases of synthetic reads of the `natural` shape, 479 MiB packed; result 63 MiB | Before | After |
|---|---|---|
| Between 3 notaries (`assay_notary_copies_bytes_total`), MiB | not counted | 606: the input once, the result twice |
| Between 8 notaries | not counted | 654 |
| All traffic on the machine's loopback with 8 notaries, workers' included | 3,704 | 2,570 |

An import from a bucket gains less: the notary that cuts a part cannot choose its hash, and with many notaries sends both copies.

## What two copies give up

A save always returned after two synced copies, so nothing is acknowledged sooner, and no single lost disk loses a job. But two
disks that fail before repair now lose input, where it used to take three. The submitter can send input again, and results keep three.

The third copy had also been hiding a race. A save counts a copy on one notary, whose disk is then swapped, and whose survey ends
before the other copy lands: one copy exists, and every notary says that all is well. So a notary announces its start to the
others, and a save that spans such an announcement is done again.

## Three copies from five notaries

Two copies broke a promise that we had not thought of: five hosts are to carry on with any two down. Each pair of five holds both copies of a tenth of the parts, so an
independent check saw every job stop in its first stage, six times in six.

| Option | Why not, or why |
|---|---|
| Correct the documents | Surviving two is the only reason to run five hosts. |
| A third copy in the background, as results have | Two hosts that fail just after an acknowledgement could still hold the only copies. And a job waits for a table as it does for a part. |
| Every save waits for three copies, from five notaries (chosen) | Any two may then fail at any moment. Stand-ins take their copies, so three notaries can go on saving. Two of five no longer can, but two of five coordinators cannot either. |

`input_copies = 2` in `grid.toml` brings the old behaviour back, and `assay reconfigure` says what it survives. Clients and workers do not need to know: they
ask the first two owners either way.

Five notaries, eight workers and 2 Gbases of `natural` reads, which pack to 502 MB. Release build, on three cores of a busy machine, alternately. All six roots were the reference's.

| Three runs each | Two copies | Three copies |
|---|---|---|
| On the notaries' disks at the acknowledgement, MB | 1,005 | 1,507 |
| Between the notaries over the whole job, MB | 666 to 671 | 1,161 to 1,172 |
| Notaries' CPU-seconds | 14.5, 15.4, 18.3 | 15.6, 18.0, 20.0 |
| Seconds to the acknowledgement | 4.4, 4.4, 5.4 | 4.7, 5.2, 7.0 |

At 20 TB that is 2.5 TB more on disk and between the notaries, by multiplication. The links to clients and volunteers carry nothing more.

## CPU

`perf` on the three notaries during one job of 2 Gbases, with 8 workers, on four cores of a busy machine. "Outside the seals" is every
sample with no k-mer code on its stack. Old and new ran alternately, and the new root was checked against `assay reference`.

| ns a base | Before (658607a) | After |
|---|---|---|
| Outside the seals, tmpfs: median and worst of three | 2.70, 2.71 | 2.24, 2.28 |
| The same on ext4, one run | 3.17 | 2.22 |
| The same with 6 Gbases, tmpfs, one run | | 2.09 |
| The whole notary, with the seals' own changes: median and worst | 9.4, 9.4 | 8.2, 8.2 |

An earlier estimate, by subtraction, had put the first figure at 4.0. The steps, from single profiles of 1 Gbase, which are good to about 0.1:

| Step | Outside the seals |
|---|---|
| Before | 2.95 |
| Two copies, and holders asked first | 2.63 |
| No witnesses or result files among the task outputs that a notary keeps; objects written chunk by chunk; a part that was just checked is sent without a second hash | 2.48 |
| Tunnels kept open; pieces hashed where they lie | 2.41 |

Reusing an upload's buffer gains only in longer jobs: its page faults cost 0.22 s with 6 Gbases, the same as with 2.

No one item dominates what is left. In ns a base, QUIC to and from workers is about 0.8, the tunnel 0.35, writing two copies 0.25, and BLAKE3 0.2.
In `assay lab bench local --only trusted-share` the trusted side takes 20.3 CPU-seconds against the reference's 22.7: about 11.7 in seals, 4.4 here,
2.5 in the client and 1.6 in coordinators. **If bytes moved for free the share would still be 0.7.** Only cheaper seals can reach 0.5.

## The tunnel against plain HTTPS

HTTPS would be one mechanism fewer. Commit eb73aaa has both as `cargo run -p assay-notary --example transport`. CPU of both ends,
three runs each, in a development build with optimised libraries. It compares the transports alone, and not a store built on HTTPS:

| ns a byte | Objects of 32 MiB | Objects of 512 KiB |
|---|---|---|
| Tunnel, a new one for each object | 0.88 to 0.89 | 2.23 to 2.36 |
| HTTPS | 0.88 to 0.89 | 1.19 to 1.26 |

Both are rustls over TCP, and HTTPS won on small objects only by keeping its connections. So tunnels are now kept for a few
seconds too. Since the cost is now equal, the tunnel stays because it proves both ends by their node keys. HTTPS would need every notary to
trust the clients' certificate authority, which an operator may replace with a public one, and a second way to show who is calling.
HTTPS was [later built in full](replaced/tunnel-or-https.md), with the same result.

## Tried, or considered, and not kept

| | |
|---|---|
| Telling glibc to keep freed memory | A seventh fewer page faults, and no CPU that two runs of each could show. |
| Keeping a part's hash tree from its upload, to skip the check when it is first served | It would save about 0.12. But that check is how a rotten copy is passed over before a reader trips on it. Not built. |
| Parts to workers over TCP | About 0.25, by estimate. It would bypass the uplink's queue and a volunteer's rate limit. Not built. |

A notary that has dropped a witness and is then asked for it, as in a new round of seals, gives the whole output up as it would a
damaged one. The task is then run again if no worker has it.
