# Publishing one version after a restore deleted the other cited versions

- **Found by** an independent check.
- **How it showed:** A restore hid a study with two public versions. The operator published one again, and the next tick deleted the results that only the other listed.
- **Cause:** A hidden study's versions may be the withdrawn ones, so publishing starts the list afresh. That list is also what protects results.
- **Fix:** Those results get [a whole period](../a-whole-period.md), and the command names each version that stays private.
- **Test:** `a_version_that_stays_hidden_after_a_restore_gets_a_whole_period`.
- **Cost:** None.
