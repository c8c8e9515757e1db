# An import that takes longer than a signature lasts cannot be finished by resuming it

**This bug is open.**

- **Found by** an independent check of the clients.
- **How it shows:** Each try with a fresh URL and the same key, as the guide advised, was refused at the same place. Nothing is lost, and no job is made.
- **Cause:** A share is always cut from its first slice, and a saved part is skipped only once it has been downloaded and cut again.
- **Fix:** None yet. The error and the guide now ask for a signature that lasts. To skip a slice, notaries would have to store its parts' names, its counts, the leftover that is joined with other slices', and the state of its file's SHA-256.
  That is a new stored type on the path that decides what is counted, and it was not built. [Slow imports](slow-imports-keep-others-waiting.md) could then give way too.
- **Test:** `known_bug_an_import_that_takes_longer_than_any_signature_lasts_ends`, which is expected to fail.
- **Meanwhile:** sign for longer, share the files among sources, or have the operator add the bucket to the notaries' imports.
