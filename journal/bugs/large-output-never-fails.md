# A job whose output no notary could hold waited, if the store was full too

- **Found by** attacking the second fix for [jobs-deadlock-on-notaries](jobs-deadlock-on-notaries.md), which had caused it. No release had it.
- **How it showed:** Workers agreed on an output of over half a notary's disk. The job waited for room that no deletion could make.
- **Cause:** The notary now saved an output before it wrote its own copy. So it reported a full store, which is waited out, and never got to find its own disk too small.
- **Fix:** It looks for its own copy's room before it saves.
- **Test:** [large-output-never-fails](../../tests/known-bugs/large-output-never-fails), which must pass.
- **Cost:** None.
