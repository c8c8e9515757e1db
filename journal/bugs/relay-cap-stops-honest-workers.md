# The cap on passed pieces stops honest workers in a small grid

- **Found by** an independent search for stalls on real processes.
- **How it showed:** Under five accounts that cannot dial each other ran a sweep. Passing stopped after 145 MB of 240, and a job of 7 s took from 93 s to over 200.
- **Cause:** The cap believes a stage's size only once five accounts have shown it. Until then it goes by the job's input.
- **Fix:** **Open.** None has been built. The cap should allow all that the leader has assigned, and a stop should expire.
- **Test:** [`relay-cap-stops-honest-workers`](../../tests/known-bugs/relay-cap-stops-honest-workers), which is expected to fail.
