# Tests of unreachable and silent workers proved less than they had

- **Found by** an independent reading of the history.
- **How it showed:** When [passing through](../pass-through.md) replaced forwarding, two tests went and three were eased. [Others](weak-tests.md#tests-that-were-eased-or-failed-now-and-then) were thin, or had been given more time.
- **Cause:** They counted forwarded outputs, which no longer exist.
- **Fix:** Only tests changed. None of them found a bug, and none was seen to fail with its rule switched off.
- **Cost:** About half a minute of one core.

| Test | Now |
|---|---|
| An account's cap | It runs on 64 workers and 8 Gbases again, and on 20 and 4. |
| An inflated output | Its limit was a share of the shuffle, which included the lie, and so came to 18 GB. It is 128 MiB, and 78 MB pass. |
| No UDP | No output may be made again. |
| A sampled audit by a PC without UDP | It is back. Nothing was forwarded then. Such audits are now made, and no more than their inputs may pass. |
| A reducer whose dials fail | It is back as two: nothing passes for one that only says so, and only its own pieces for one whose dials do. |
| A late reducer | It still does not demand that the mapper is made again, since one piece can now pass by itself. Its limit of time never changed. |
| `a_strangers_claim…` and `a_lost_output_does_not_wait…` | A silent holder is still waited for, on purpose. But the claim, or the full fleet, may not add one tick to the same job without it. |
| `liars_and_churn_do_not_hold_up_a_job` | Seeds 1 to 30 take 1.42 to 1.73 times the floor, against its 1.75. The three that had been over are in the test. |
