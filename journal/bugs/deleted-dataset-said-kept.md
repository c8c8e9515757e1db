# A deleted dataset was still said to be kept

- **Found by** an independent check of the store's room.
- **How it showed:** After `dataset delete`, `job status` said "kept as", and `job submit --keep-input` under the same key succeeded with nothing stored.
- **Cause:** A job records the name of its dataset, and nothing asked whether that still existed.
- **Fix:** A status has `dataset_deleted`, as it has `deleted` beside `root`. The client and the dashboard then name no dataset, and the coordinator refuses `--keep-input` under that key. Emptying the field `dataset` would have made a status go backward.
- **Test:** `a_dataset_is_deleted_only_by_eight_digits_and_is_then_not_said_to_be_kept`.
- **Cost:** A client of 0.5.0 still shows the name.
