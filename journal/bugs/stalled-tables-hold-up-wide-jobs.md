# The threat model said that hostile workers could hold up a job of over 3,000 reducers

- **Found by** reading the threat model.
- **How it showed:** It did not. 200 workers each announced a table of 60,000 pieces to one notary and sent nothing more, and an honest table of that size was stored meanwhile.
- **Cause:** The entry described [a design that has been replaced](../replaced/buffers.md), which reserved memory when a frame was announced. A table now takes memory only as its bytes arrive.
- **Fix:** The entry is gone.
- **Test:** `workers_that_announce_long_tables_and_send_nothing_keep_no_other_table_out`.
- **Cost:** None.
