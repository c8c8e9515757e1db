# A `retention set` was applied a second time, after a later one

- **Found by** an independent check of the operator's tools.
- **How it showed:** `retention set 9s`, then `90d`, both confirmed. A link healed, the period was 9 s again, and the next result was deleted.
- **Cause:** That of [late-change](late-change.md): the client sends a request to two coordinators, and both copies were applied.
- **Fix:** The same.
- **Test:** `a_command_that_arrives_after_its_correction_changes_nothing`.
- **Cost:** None of its own.
