# Notaries that share a site

- **Problem.** `miniature` took 530 s, and its upload 375 s where the line needs 161. Copies between notaries were held to the operator's link even within one building, while the simulator counted every copy as free.
- **Decision.** The operator names sites and their links. A byte is charged where it really goes, in the product and the simulator alike. With several sites, an object is kept at two, is sent to each once, and is read from within the reader's own.
- **Status.** Current. [Performance](../docs/performance.md) has the figures.

**With one site this is a change of accounting, and no real gain:** the same bytes move, and those within the building are no longer slowed. One real gain came with it, which we did not measure by itself. The client kept 16 parts in flight, so some notaries' links stood idle while parts queued at others. It now keeps up to 128.

## The second copy
These were compared by their bytes, and only the first was built.

| Option | Bytes into the sites, for each byte of input | |
|---|---|---|
| **A notary sends it to the other site** | 2 | The client sends each byte once. |
| The client sends both | 2 | It spares the sites' outbound links, which are not the scarce ones during an upload, and doubles the load on the submitter's line. |
| Parity | 1.5 with three sites, and 2 with two | It needs a third site, and a mapper's split would have to be decoded when one is lost. |

So two sites cannot take in an upload faster than one: each must receive all of it. At 10 Gbit/s that is 32 minutes for the 2.4 TB that 20 TB of reads pack to.

## Writing past the page cache
Commit 61c18969 tried `O_DIRECT` for large objects, and the next removes it. Its timings were not kept, so we do not know whether it pays.
