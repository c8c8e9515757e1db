# One false shard stops a job

- **Found by:** an independent check of 0.9.0, with a liar of its own. Release 0.8.0 has it too.
- **How it showed:** a graph task signed a shard of 45 MB in canonical form. Its seal filled each notary's disk of 600 MB in turn, and was still being tried after 20 minutes.
- **Cause:** the seal sorts the ends of a shard's paths before it compares any tally, which took 20 times the shard's size. A seal's full disk was counted only for a packed witness, or for an output that was far too long.
- **Fix:** [a full disk is evidence about the bytes that were being read](../reads-of-unproven-bytes.md).
- **Tests:** `an_output_that_fills_its_readers_disks_stops_no_job`, and `an_output_that_keeps_filling_or_crashing_its_reader_is_made_by_a_notary_while_the_seal_goes_on`. On real processes, by hand: `tests/known-bugs/swollen-output-stops-job --shard`.
- **Cost:** as for [the false table](false-table-stops-job.md).
