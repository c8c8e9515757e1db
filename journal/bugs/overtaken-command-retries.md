# A held-up `retention set` was refused, and its client then made it win

- **Found by** an independent check of the fixes.
- **How it showed:** `retention set 25s` stalled, and was corrected to `25d` from another terminal. The ledger refused the first, and its client sent it again with a fresh tag.
- **Cause:** `Client::edit` began again after every such refusal.
- **Fix:** The refusal goes to the user. Opening an upload is tried again, as it undoes nothing. So is a change to a quota or the project, if the command in between changed only other fields (`client/merge`). Still open: a correction that repeats one field's value and also changes another field is taken for one about the other field alone.
- **Test:** `a_client_whose_command_was_overtaken_does_not_send_it_again`. Expected to fail: `a_correction_that_repeats_one_limit_and_changes_another_is_not_undone`.
- **Cost:** Of two commands about the same thing at the same moment, one may fail, and must be given again.
