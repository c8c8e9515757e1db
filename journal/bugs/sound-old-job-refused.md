# A sound job of an earlier release is refused if its input was cut otherwise

- **Found by** an independent check of the clients in 0.7.0.
- **How it shows:** The exact repeat of 0.4.0's import of several files is refused as perhaps misread. So is a doubted count that is repeated without its `--input-size`, or with local files for its URLs.
- **Cause:** Equal parts are the only proof that two releases read the same records, and the old job's parts are gone.
- **Fix:** Release 0.9.0 removed the feature. A key finds its job only for the same request, and never a job from before 0.7.0.
