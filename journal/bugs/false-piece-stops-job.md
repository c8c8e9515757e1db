# One false piece of a mapper's stops a job

- **Found by:** an independent check of [the rule for unproven bytes](../reads-of-unproven-bytes.md).
- **How it showed:** a well-formed piece of 5.6 MB passed its spot check and its reducer. The graph task that read the table filled every disk, and after 16 minutes nobody was convicted. Release 0.9.0 does the same.
- **Cause:** a notary ran the reducer, and got the same table. That was taken for proof of the table, although the pieces were unproven. They were tallied only if that run failed, or a seal broke.
- **Fix:** a notary's run of a suspect reducer tallies its pieces, and a table counts as unchecked until that has been done.
- **Tests:** `a_false_piece_whose_table_fills_its_readers_disks_stops_no_job`, in the simulator. On real processes, by hand: `tests/known-bugs/false-piece-stops-job`.
