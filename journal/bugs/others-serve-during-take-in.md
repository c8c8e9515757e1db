# Data was called lost while a notary was putting it back into the bucket

- **Found by** an independent check of backups and restores.
- **How it showed:** Owners were told to cancel jobs whose input was whole in the backup.
- **Cause:** Taking in a store held back only the notary that did it. In a bucket a notary asks no other before it calls an object lost.
- **Fix:** That notary leaves the mark `taking-in/NOTARY` in the bucket. While there is any, a read that finds nothing is "unavailable", and a survey calls nothing lost. A notary removes its mark when it has finished, and at its start those of notaries that have left the grid. One that has not been started yet, or found the bucket full, has left no mark.
- **Test:** `nothing_is_missing_or_backed_up_while_another_notary_takes_a_store_in`; `a_running_job_is_called_lost_only_once_nobody_takes_a_store_in`.
- **Cost:** In a bucket, one more listing for every 64 jobs of a survey, and four more requests for a read that finds nothing. While a notary is dead in mid-copy, no loss is reported and no backup reads the bucket.
