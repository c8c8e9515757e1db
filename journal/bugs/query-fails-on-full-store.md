# On a full store, a result could not be queried

- **Found by** an independent check of results and their tools.
- **How it showed:** With nine notaries of 300 MB, `job fetch` worked, but a query failed with "a notary's disk is full".
- **Cause:** A notary copied every shard that it lacked into scratch space, and kept it for a minute.
- **Fix:** The index has each span's hash, and a look-up [reads only its spans](../lookups.md#reading-only-the-spans). They stay in memory.
- **Test:** `only_the_excerpt_travels_from_a_file_or_a_pack`; `a_look_up_reads_only_the_spans_that_it_proves`.
- **Cost:** A proof of over 1 MiB still waits in a scratch file, and so does a span of over 4 MiB. A notary of 0.5.0 sends a shard from its start for each span, so look-ups are slower during the upgrade.
