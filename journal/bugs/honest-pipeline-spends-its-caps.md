# An honest pipeline spends every account's cap on passed pieces

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** On PCs without UDP, an unsealed pipeline with shuffles took over 245 s, and 22 s with UDP.
- **Cause:** The cap is a multiple of an account's share of one stage. All stages and all audits are charged to it, at both ends.
- **Fix:** **Open.** None has been built. It needs [the same rule](relay-cap-stops-honest-workers.md).
- **Test:** [`honest-pipeline-spends-its-caps`](../../tests/known-bugs/honest-pipeline-spends-its-caps), which is expected to fail.
