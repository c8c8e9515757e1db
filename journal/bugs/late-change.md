# An old `retention set` or `job publish` took effect after its correction

- **Found by** an independent check of clients' histories.
- **How it showed:** A follower's link was cut as it passed a command on. The client succeeded elsewhere, and the operator corrected the command. When the link came back, the period was 25 s again and the result was deleted, or a withdrawn result was public.
- **Cause:** A proposal had a deadline only at its sender, and these commands overwrote blindly. So did quotas, the project, suspensions and account edits. A `job delete` that was refused could succeed later.
- **Fix:** Every token's command is logged as an order (`ledger/order`), which names its token, its request, and how many edits its sender had seen. A copy gets the first one's outcome, and an order is refused if another about the same thing came in between. The client reads that count itself, so a request that is held up before any coordinator sees it is covered too.
- **Test:** `a_command_that_arrives_after_its_correction_changes_nothing`, `a_deletion_that_was_refused_does_not_succeed_later`, `a_request_that_is_held_up_does_not_undo_a_later_one`.
- **Cost:** One more round trip for each command that a later one could undo, opening an upload included. Up to 1 MB of ledger. Format 3.
