# A worker that was given another account's code went on working for its first account

- **Found by** reading the fix of [new-code-refused-as-revoked](new-code-refused-as-revoked.md).
- **How it showed:** The PC took the code without a word, and its credit and any conviction went to the earlier account.
- **Cause:** A coordinator admitted a known key without looking at the invitation.
- **Fix:** It says that the key is another account's, and the worker makes a new one. If the new code cannot be used, the worker is told why. A suspended account's worker is still refused.
  A key that was given with `--key-file` keeps its account, with a warning. The first fix stopped such a worker, which the fault tests found.
- **Test:** `a_pc_in_good_standing_works_for_the_account_of_its_newest_code`; `a_key_that_its_owner_has_chosen_keeps_its_account`.
- **Cost:** None.
