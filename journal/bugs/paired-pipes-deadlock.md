# Reads and their much longer mates, from one program through two pipes, hung for ever

- **Found by** an independent check of the clients.
- **How it showed:** With 28 and 250 bases, the client and the writer stood still.
- **Cause:** The long reads filled their short queue, and then their pipe, before the short reads had filled one batch.
- **Fix:** Batches are smaller, and a pipe may be 64 MiB ahead of its mate. That covers records that are some hundreds of times as long as their mates.
- **Test:** `one_program_can_write_short_reads_and_their_long_mates_to_two_pipes`.
- **Cost:** Up to 64 MiB for each pipe, within the 128 MB that is documented.
