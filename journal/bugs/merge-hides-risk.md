# A merged result did not show its parents' risk

- **Found by** an independent check.
- **How it showed:** `result verify` of a merge named a parent whose risk of collusion was 0.17, and printed no risk. A merge of that merge had no record of it at all.
- **Cause:** `origin.json` kept the risk beside each signed parent, and nothing read it.
- **Fix:** An origin has one risk, that any signed result behind it is wrong. It passes from merge to merge, and `verify` prints it with its assumptions.
- **Test:** `a_merge_shows_the_risk_of_every_signed_result_that_went_into_it`.
- **Cost:** An ancestor that two parents share counts twice, so the bound can be too high.
