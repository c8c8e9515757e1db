# What only an absent notary had yet to put into the bucket was called lost

- **Found by** reading the fix of [others-serve-during-take-in](others-serve-during-take-in.md).
- **How it showed:** An independent check got a false "DATA IS LOST", and a complete backup that lacked a result.
- **Cause:** A notary marked the bucket when it began to take a store in. One that had not been started, or that found the bucket full, left no mark. And its host could be saved for a backup whose copy of the bucket was older than its own copying.
- **Fix:** The marks are gone. As on disks, nothing is called lost unless every notary answers, here that it has nothing left to copy. And a notary that has copied a store into the bucket ends any open backup before it deletes that store, until which its host cannot be saved. That also covers a copy of the bucket that the operator makes.
- **Test:** `nothing_is_called_lost_that_an_absent_notary_or_one_with_no_room_may_have`; `a_backup_that_began_before_a_store_was_taken_in_is_never_complete`.
- **Cost:** With a bucket, a real loss shows as "unavailable" while any notary is down, and a notary that starts then is not ready. Restoring one host with its copy of the bucket ends an open backup. Two requests are new.
