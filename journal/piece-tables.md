# Piece tables that no notary holds whole

- **Problem.** A reducer asks a notary for its entry in every mapper's piece table. Workers spread over all notaries, so each came to load every table: 640 MB at 4,000 by 4,000. The widest
  shuffle that the ledger takes has 64 million pieces, or 2.6 GB. That overflows the cache, and reducers go through the tables in a cycle, so every look-up would then miss.
- **Decision.** A wide stage's tables are divided into partitions of at most 128 MiB, each with notaries of its own. A reducer asks one notary of each.
- **Result.** At 4,000 by 4,000 on eight notaries, the median notary's peak fell from 519 MB to 257.
- **Status.** Current. The code is `runner/src/transfer/partitions.rs`.

Task `t` is in partition `t mod n`, and the notary in place `p` of the roster keeps partition `p mod n`. That is only an order of asking. Any notary can load any table from the store, so a dead one costs time and nothing
else, and no message or stored byte has changed. A shuffle of up to 3.3 million pieces has one partition, and works as before. A notary that runs a reducer asks the others too.

| Pieces | Notaries | Partitions | Tables on a notary, computed |
|---|---|---|---|
| 16 million | 330 | 8 | 80 MB |
| 64 million | 48 | 32 | 80 MB |
| 64 million | 3 | 3 | 850 MB |

A notary also caches the tables that it has saved or spot-checked, which is its even share of each. The cache ends at 1.5 GiB whatever happens. With one of three notaries down, the widest shuffle would overflow it, and be slow.

## Measured

    assay lab up DIR --coordinators 1 --notaries 8 --notary-cores 1 --workers 8
    assay job submit --mappers 4000 --reducers 4000 --graph-tasks 4000 --wait READS

The reads were 20 Mbases. It is one run of each, on six busy cores, and both roots were the reference's. The new build was not optimised, so the times (160 s before, 241 after) compare nothing.

| | Each notary's peak, MB |
|---|---|
| Release 0.4.0 | 182, 188, 518, 518, 519, 520, 522, 534 |
| With partitions | 212, 218, 227, 256, 258, 261, 289, 334 |

Eight workers left two of the old notaries unasked. The widest shuffle has not been run. A first try with 500 kbases showed nothing: most mappers had no reads, and so the same table.

## Other options

| Option | Why not |
|---|---|
| Store tables by column | Mappers commit one by one, and are replaced one by one. Somebody would have to gather and rewrite the columns. |
| Each notary keeps a band of columns | A reducer would need only one connection, but every notary would still load every table to cut its band out. |
| Ask each table's owner in the store | With 330 notaries each reducer would make 330 connections, for 12 names each. |
| Keep the tables on each notary's disk | Each would still load them all, and a cold column is 4,000 random reads. |

The price is a connection to each partition. While mappers still finish one by one, a reducer also waits 250 ms for each partition between its rounds of queries, so that notaries get no more than before. The last round does not wait.
