# Which samples have this gene?

**One search reads the query once, and gets today's proof from each sample's result. Each is checked against the root in the study's signed list, so no receipt is fetched.**
A gene in 300 samples takes under a second, where a command for each took 14 s. Strangers' look-ups go in batches. Nothing new is stored.

## The problem

An independent review asked this of 300 samples. It took 300 commands and 27 s, and a published study had no search at all. The aim was 3 s.

## Options

| Option | |
|---|---|
| One index of the whole study, by k-mer | A search would read one place. But each new sample would remake it, volunteers' work would have to be proven again, and it would be a second copy of every count. Not built. |
| A filter for each sample, to skip those that lack the gene | A filter's "no" proves nothing, and absence is what must be proven. Not built. |
| **A proof from each sample** | The work grows with the samples, at 2 to 30 ms of a notary's CPU each. |

**With a token,** the client asks the notaries itself, about 32 samples at once. The samples share what they learn of a notary that has failed.

**Strangers** pass through a coordinator, where an address has 100 requests a second and look-ups run one at a time. That is 3 s for 300 samples before any round trip. So a request may name 64 results, and has one turn:

- The coordinator asks about 12 at once, and begins no more after a second or a megabyte. The reply has the first few, as a proof does of buckets. So one search of 3,000 samples holds nobody up for long.
- It gathers the answers before it sends them. Passing them on as they came would let one slow reader hold 12 of the 128 downloads that a notary gives all strangers.
- A proof that is over 256 kB, or not ready, is left empty, and the client asks for it alone. So waiting for an index, and every refusal, has one path.

The routes take jobs, and know nothing of studies: a published study's samples are published results.

**The page gets figures, and no proofs,** [as for one result](lookups.md#strangers). The notary proves them to itself, now against the root in the ledger, and the page names the command that proves them to the reader.

Nothing is printed until every sample has answered, since part of a table reads as absence from the rest. Samples that have no result are named in a warning.

## Measured

Seconds for 1,000 bases, once the results are indexed. A development build, with three coordinators, three notaries and the client on four cores of a busy machine, over loopback. One to three runs each.
The samples are mutated stretches of 400 shared genomes. Results are 300 kB each, and 43 kB in the largest study.

| | 3 samples | 300 | 3,000 |
|---|---|---|---|
| A command for each sample | | 14 | |
| `study:NAME` | 0.08 | 0.8 | 3.4 to 4.1 |
| The fetched folder | 0.02 | 0.4 | 2.1 |
| The URL | 0.05 | 1.2 | 7.1 |
| The URL, from Python | 0.12 | 1.2 | 7.1 |
| The page, in Chromium | 0.09 | 0.9 | 4.7 |

The first search of the 300, which indexed them, took 2.3 s. 100 genes took 2.2 s by name, and 19 s by URL.
The URL's times are those of the strangers' 50 Mbit/s, since a gene's proof is 15 to 25 kB, and mostly hashes. Somebody with many genes does better to download the samples.

## What each change gained

| Commit | Before | After |
|---|---|---|
| "Hash again only the subtrees that a proof opens": notaries' CPU for a sample of 300 kB | 11 ms | 5.9 ms |
| The same, for one of 23 MB | 58 ms | 31 ms |
| "Ask a notary last for strangers once it has been outrun": 300 samples by URL, with a notary frozen | 31 s | 7.4 s |

A proof hashed every bucket of each 64 kB that it read, and in a result of 23 MB that is 2,000 buckets for each one shown. The index now keeps a hash for every 64 to 128, which by arithmetic doubles its size there.
**A wrong guess** was a gain of ten times. Hashing fell to a tenth of the profile, and nearly half is now the kernel, switching threads for each read from the store.

With a token, a frozen notary costs 3.4 s, once.

## Limits

- **The aim is missed for large samples on so few cores.** At 31 ms each, 300 results of 23 MB need 9 s of the notaries' CPU. Only three of that size were searched.
- A notary keeps 600 MB of indexes, at 0.5% to 2% of the results' size. A search goes through the samples in order, so past 30 to 120 GB for each notary, every search would read them all again. The indexes should then go to disk.
