# `result query` and `export` gave wrong counts from a damaged shard

- **Found by** an independent check of the clients.
- **How it showed.** They exited 0 with wrong counts for 55% of single bad bits.
- **Cause.** A shard has no checksum, and the receipt was not consulted.
- **Fix.** Each file that is read is first checked against the receipt, in Python too. A folder from `assay reference` has no receipt, so there only malformed shards are noticed.
- **Test.** `no_count_is_read_from_a_damaged_shard`, and `python/try.py`
- **Cost.** An export reads the graph twice.
