# The private and the public key were both called `grid_key`

- **Found by** reading the documents' limits.
- **How it showed:** An operator who was asked for the `grid_key` found one of that name in `grid.toml`, and it signs receipts.
- **Cause:** One name for both halves, with only a warning.
- **Fix:** `grid.toml` has `grid_key_secret`. The old name is still read, and goes when a command next rewrites the file. A coordinator's own settings keep it, since the previous release must read those.
- **Test:** `the_private_key_is_not_under_the_name_that_users_ask_for_even_in_an_older_folder`.
- **Cost:** An earlier release cannot read an operator's folder that this one has rewritten.
