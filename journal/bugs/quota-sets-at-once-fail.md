# One of two changes to a quota was refused, or a late one undid a later one

- **Found by** an independent check of the fix for [overtaken-command-retries](overtaken-command-retries.md).
- **How it showed:** Under load, 34 of 662 changes to different limits were refused. And a `quota set` that was held up undid a later one that had repeated that limit and changed another.
- **Cause:** A quota, like the project's description, was sent whole. The client guessed from its readings which fields another command had meant.
- **Fix:** A command names its fields, and the ledger sets only those. It is overtaken only by one that named any of them. The client's guessing is gone.
- **Test:** `a_correction_that_repeats_one_limit_and_changes_another_is_not_undone`, `a_change_to_one_limit_is_not_refused_for_a_change_to_another_that_came_before_it_read`, `a_late_change_to_the_project_is_overtaken_only_in_the_fields_that_it_names`
- **Cost:** The requests gain the field `only`. The client reads once more, to show the outcome.
