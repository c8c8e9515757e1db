# Looking up a gene in a result that stays on the grid

**A notary sends the buckets that a query needs, with the rest of the tree pruned to hashes, and the client checks that against the receipt's root.**
For 1,000 bases that moves 0.08% of a 131 MB result. The format and the root are unchanged, and nothing new is stored.

## The problem

An independent review worked through a study as a user. `result query` took only k-mers, and only a folder. At full size that folder is 420 GB, or 19 hours of a public download, which could not resume.
Yet 1,000 bases fall in about 83 of the 2,097,152 buckets.

## What to prove, and against what

Only the last row was built. The others' figures are arithmetic.

| Option | 1,000 bases in a result of 131 MB, in 36 shards | |
|---|---|---|
| Whole shards, against the signed listing | 90% of the result | It needs no server code, and would do for a full-size result's 396,000 shards, but not for one of a few thousand. |
| Ranges of shards, against each shard's own BLAKE3 tree | Over half of each shard that is touched | A frame's bucket is a distance from the previous frame's, so proving one needs every header before it. |
| A new tree, with keys in its parents and a leaf for each slice | The review estimated 14 MB at full size, against 167 MB | It changes every root. |
| **Whole buckets, against today's root** | **100 kB, measured** | The server needs an index. |

Bytes read and written on the client's sockets, by `strace`, with the receipt and all headers. Release 0.4.0 made and stored both results.

| Result | Query | `job:ID` | URL | Share |
|---|---|---|---|---|
| 131 MB, `metagenome` of 1 Gbase, `--min-count 1` | Seven of its reads, joined | 103,014 | 100,441 | 0.08% |
| | Random bases | 91,429 | 88,871 | 0.07% |
| 0.92 MB, `genome` of 20 Mbases | Part of a unitig | 31,933 | 29,377 | 3.5% |
| | Random bases | 33,536 | 30,965 | 3.6% |

About 25 kB is hashes at any size, so the share falls below 1% at a few megabytes. Nothing was run at full size.

## An empty bucket

Parents do not hash bucket numbers. So a server can send the wanted bucket as a hash, under a neighbour's number, and the root still comes out. The client would read that as a count of 0.

One rule covers presence and absence: **no wanted bucket may lie in a gap that holds a hash.** A gap runs from one bucket that is shown whole to the next, and a shown bucket's number is in its hash.
`a_bucket_that_is_hidden_under_another_number_does_not_pass_for_empty` mounts 200 such forgeries, checks that each has the true root, and that each is refused.

## The index

A proof needs the hashes of all that it leaves out. Graph tasks compute those, but they are not kept.

| Option | |
|---|---|
| Store an index when a job is finalized | Stored results would need a second mechanism. It would be a new kind of object for repair, backups, quotas and garbage collection. |
| **Make it at the first look-up, and cache it** | One rule for every result. The first look-up in the 131 MB result took 0.33 s. |

The price is that a notary reads the whole result again after each restart: at that pace, 18 minutes for 420 GB. Callers are told to ask again meanwhile, and the work goes on without them.
Clients and coordinators choose the same notary for a job, so only one pays. If restarts prove frequent, keep the cache on the notary's disk.

The index holds subtrees for *spans* of 64 kB, [each of up to about 128 buckets](study-search.md#what-each-change-gained), and not each bucket's hash. A hash for each bucket would take up to 75 MB even for a result of modest size, and a stranger who asked for a few published results in turn could then
keep the notaries indexing for ever.

## Reading only the spans

An object's name vouches only for all of it, so a proof used to hash or copy each shard that it touched. That [read the whole result](bugs/search-reads-whole-result.md), and [failed on a full store](bugs/query-fails-on-full-store.md).
Only the last option was built.

| Option | |
|---|---|
| Count whole shards against the limit, and free each after use | No gene could be searched for in a large result. |
| Read ranges unchecked, since the client checks the proof | A damaged copy would never be marked or passed over. |
| Store each shard's BLAKE3 tree | It is a new kind of object, which stored results lack. |
| **Hash each span while indexing, and have the store check a range against that** | Nothing new is stored, and a bad range is handled as a bad object is. |

A review feared that the index of a result over 100 GB could never fit its cache. It does, since spans and subtrees share no bucket, and there are 2,097,152 of those: at most 260 MB for any result. The build asserts it.
More than two results of full size that are queried in turn at one notary would still evict each other.

## Strangers

- **A look-up costs far more work than its answer has bytes,** so the limit on bytes does not bound it. Each coordinator runs one at a time, in a queue like the one in which addresses take turns to open results.
- **The search box gets no proof.** The page's script comes from the same server as the answer, so checking in the browser would add nothing. The page names the command that proves it.
- **Wrong guess: that a 30 s timeout would do for a frozen notary,** as it did for downloads. With one queue and one preferred notary, a frozen one held every stranger for 30.06 s, and the page gives up after 15. The coordinator now asks the next one too, after 6 s. A client with a token took 3.3 s.

## Downloads that resume

The archive holds no times, so its bytes follow from the receipt, whose hash is its `ETag`. A coordinator keeps each entry's offset.

The store finds a large copy damaged only at its end, and cuts the connection. That was enough while a cut download started again. One that resumes would keep the damaged bytes, and get the rest from a good copy.
So a notary now reads a file through before it sends any of it to a stranger. That doubles its reading, for a stream of 50 Mbit/s. A fiftieth of the file's size is charged to the strangers' limit, or a request for one byte would buy a whole file's reading.

## Samples

`job submit --samples` makes a job for each sample, since results can be merged and compared afterwards. Each key is a hash of the job's name, the parameters, and the files' paths and sizes. Random keys would make second jobs when the command is run again, and a key for the whole sheet would do so when a row is added.
The first version left k out of the key, and a test of the same sheet at another k was refused.
