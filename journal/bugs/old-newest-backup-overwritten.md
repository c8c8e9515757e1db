# The newest backup was still overwritten in silence if 0.3.0 had written it

- **Found by** an independent check of the fix for [restore-order](restore-order.md).
- **How it showed:** Backups of 0.3.0 were restored, two hosts were forced, and the newest took their older ledger.
- **Cause:** A log of 0.3.0 does not say how far it was applied, so all that followed its snapshot counted as uncommitted.
- **Fix:** A member with such a log stays out if the leader that admits it lacks the log's last command.
- **Test:** `a_log_that_does_not_say_what_was_applied_keeps_all_its_commands`.
- **Cost:** It also stays out if that command was never committed. The operator then moves its folder away.
