# Compiling on a notary was charged to nobody

- **Found by** reading the documents' limits.
- **How it showed:** In the queue's virtual time, a submitter who compiled had a core more than an equal share.
- **Cause:** A computation gives up its core to compile, and only cores were counted.
- **Fix:** Its job is charged for one core meanwhile.
- **Test:** `a_submitter_is_charged_for_compiling`
- **Cost:** None.
