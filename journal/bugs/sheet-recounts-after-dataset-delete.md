# A sheet counted a sample again once its dataset was deleted

- **Found by** an independent check of the clients in 0.7.0.
- **How it showed:** A repeat with `--keep-input` made a second job of the same name, and said falsely that the first had other reads.
- **Cause:** Any conflict under a sample's key was taken for another study's files of the same names. With `--keep-input`, the files were not compared at all.
- **Fix:** They are compared. If they are the job's, that sample is refused with the cause, and the others go on.
- **Test:** `a_sample_whose_dataset_was_deleted_is_not_counted_again_and_holds_up_no_other`.
- **Cost:** Those files are hashed once. After `--no-checksums` they cannot be told from others, and still get a second job.
