# A study that was withdrawn and deleted was public again after a restore

- **Found by** an independent check.
- **How it showed:** One host was down during both commands, and caught up. Another got a new disk, and the third's was lost. The restored grid showed the study.
- **Cause:** The ledger dropped the standing of a deleted study, so the first host's list said "published" for ever, and the second's nothing.
- **Fix:** From format 9 the ledger keeps that standing, as barred.
- **Test:** `a_list_that_missed_a_withdrawal_learns_of_it_after_the_study_is_deleted`.
- **Cost:** Some tens of bytes for everything that was ever published. A study that was deleted before the activation may not be covered.
