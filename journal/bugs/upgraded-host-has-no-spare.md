# A host that an earlier release restored has no spare of its `INCARNATION`

- **Found by** an independent attack on the fixes of restores.
- **How it showed:** It lost that file, and stayed out.
- **Cause:** Only a restore or a join writes the spare.
- **Fix:** **Open.** A start could write it too.
- **Test:** [`upgraded-host-has-no-spare`](../../tests/known-bugs/upgraded-host-has-no-spare), which is expected to fail.
- **Cost:** None yet.
