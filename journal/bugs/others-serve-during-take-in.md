# Data was called lost while a notary was putting it back into the bucket

- **Found by** an independent check of backups and restores.
- **How it showed:** Owners were told to cancel jobs whose input was whole in the backup.
- **Cause:** Taking in a store held back only the notary that did it. In a bucket a notary asks no other before it calls an object lost.
- **Fix:** At first that notary left a mark in the bucket, which [was not enough](unmarked-take-in.md). Now the others ask it.
- **Test:** `nothing_is_missing_while_another_notary_may_have_a_store_to_take_in`; `a_running_job_is_called_lost_only_once_nobody_takes_a_store_in`.
- **Cost:** See there.
