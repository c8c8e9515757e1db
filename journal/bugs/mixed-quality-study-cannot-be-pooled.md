# Open: a study with samples in both encodings of qualities cannot be pooled

- **Found by** an independent check of release 0.9.0.
- **How it showed:** With `--min-quality` and kept reads, `job submit study:STUDY` is refused under either `--quality-offset`, and so is counting each sample again in one command.
- **Cause:** Each chunk of a part is labelled with its threshold on the scale of Phred+33, so Phred+64's is 31 higher. The kernel refuses any label but its job's.
- **Fix:** None yet. Accepting both labels changes what a kernel does, and so needs a new version of it. Until then, add the samples' results with `result merge`, or convert the old files to Phred+33.
- **Test:** `mixed_quality_study_cannot_be_pooled`, which is expected to fail.
