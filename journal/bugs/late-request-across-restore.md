# A command that was held up across a whole restore undid later ones

- **Found by** an independent check of the promises under faults.
- **How it showed:** A `retention set 1s --delete-older` that a proxy had held took effect after two confirmed corrections.
- **Cause:** A request said how many edits its sender had seen, and a restore takes that count back. The first fix refused only a count from the future, which held until the count had caught up.
- **Fix:** A request names a *mark*, which is a hash of all edits so far. One whose mark is not in this history is refused. The ledger need not notice the restore, so that also holds after a forced recovery or a snapshot of whole disks.
  A command whose mark the backup had too took [a further fix](late-command-unpauses-retention.md).
- **Test:** `a_command_from_before_a_restore_is_refused_although_the_backup_has_all_that_it_had_seen`; `a_request_from_another_history_undoes_nothing_however_many_edits_there_have_been`; `a_request_from_before_a_restore_that_has_seen_more_edits_than_there_are_undoes_none`.
- **Cost:** 8 bytes for each edit that is remembered. `/v1/edits` gives `mark` in place of `count`. A command that is under way during a forced recovery that gives up disks must be given again.
