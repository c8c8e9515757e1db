# `notary_link_mbit` does not hold uploads, downloads or copies between notaries

**This bug is open.**

- **Found by** an independent check of the store.
- **How it showed:** With a limit of 4 Mbit/s, one upload made each notary send 40 to 129 Mbit/s to the others.
- **Cause:** Only the traffic with workers has limiters.
- **Fix:** None yet. Pay the same limiters in uploads, downloads, imports and the store.
- **Test:** [link-limit-ignored](../../tests/known-bugs/link-limit-ignored), which is expected to fail.
